//! Counts the values in a JSON body before it is parsed. A parsed value takes up to 30 times its
//! text, and serde buffers a whole operation before it rejects a field.

use quayvox_routing::MAX_OPERATION_COUNT;
use serde::de::{DeserializeSeed, Deserializer, Error, IgnoredAny, MapAccess, SeqAccess, Visitor};

/// An operation has at most 7 fields.
const MAX_VALUE_COUNT: usize = 9 * MAX_OPERATION_COUNT;
/// For an entry of a body's list, such as one operation.
const MAX_NESTED_VALUE_COUNT: usize = 1000;
/// Each entry of a list within an operation, such as a patch's channels, counts as this many values.
const NESTED_ENTRY_WEIGHT: usize = 8;
const PARSED_VALUE_SIZE: usize = 32;

/// Returns the approximate size of the parsed values, in bytes.
pub fn check_json_limits(body: &[u8]) -> serde_json::Result<usize> {
    let mut deserializer = serde_json::Deserializer::from_slice(body);
    ValueCounter { depth: 0 }.deserialize(&mut deserializer).map(|count| count * PARSED_VALUE_SIZE)
}

/// Counts a value and those within it.
#[derive(Clone, Copy)]
struct ValueCounter {
    depth: usize,
}

impl ValueCounter {
    fn count_entries<E: Error>(
        self,
        mut count_next: impl FnMut(Self) -> Result<Option<usize>, E>,
    ) -> Result<usize, E> {
        let limit = if self.depth < 2 { MAX_VALUE_COUNT } else { MAX_NESTED_VALUE_COUNT };
        let (mut entry_count, mut value_count) = (0, 1);
        while let Some(count) = count_next(Self { depth: self.depth + 1 })? {
            (entry_count, value_count) = (entry_count + 1, value_count + count);
            for (count, limit, unit) in
                [(entry_count, MAX_OPERATION_COUNT, "entries"), (value_count, limit, "values")]
            {
                if count > limit {
                    return Err(E::custom(format!(
                        "a list or object must have at most {limit} {unit}"
                    )));
                }
            }
        }
        Ok(value_count)
    }
}

impl<'de> DeserializeSeed<'de> for ValueCounter {
    type Value = usize;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<usize, D::Error> {
        deserializer.deserialize_any(self)
    }
}

macro_rules! count_scalars {
    ($($method:ident($($value:ty)?)),*) => {
        $(fn $method<E>(self $(, _: $value)?) -> Result<usize, E> {
            Ok(1)
        })*
    };
}

impl<'de> Visitor<'de> for ValueCounter {
    type Value = usize;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a JSON value")
    }

    count_scalars! {
        visit_unit(), visit_bool(bool), visit_i64(i64), visit_u64(u64), visit_f64(f64), visit_str(&str)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<usize, A::Error> {
        let weight = if self.depth > 2 { NESTED_ENTRY_WEIGHT } else { 1 };
        self.count_entries(|counter| {
            Ok(list.next_element_seed(counter)?.map(|count| count * weight))
        })
    }

    fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<usize, A::Error> {
        self.count_entries(|counter| {
            object.next_key::<IgnoredAny>()?.map(|_| object.next_value_seed(counter)).transpose()
        })
    }
}
