//! Ranges of cells in A1 notation.

use calamine::Dimensions;

const LAST_ROW_INDEX: u32 = 1_048_575;
const LAST_COLUMN_INDEX: u32 = 16_383;

/// Parses `B2`, `$B$2:C3`, whole rows (`2:3`) or whole columns (`B:C`) into indices from 0.
pub fn parse_range(text: &str) -> Option<Dimensions> {
    let (first, last) = text.split_once(':').unwrap_or((text, text));
    let (first, last) = (parse_position(first)?, parse_position(last)?);
    let start = (first.0.unwrap_or(0), first.1.unwrap_or(0));
    let end = (last.0.unwrap_or(LAST_ROW_INDEX), last.1.unwrap_or(LAST_COLUMN_INDEX));
    let is_valid = (start.0..=LAST_ROW_INDEX).contains(&end.0)
        && (start.1..=LAST_COLUMN_INDEX).contains(&end.1);
    is_valid.then_some(Dimensions { start, end })
}

/// Returns the row and column indices, of which one may be absent.
fn parse_position(text: &str) -> Option<(Option<u32>, Option<u32>)> {
    let text = text.replace('$', "");
    let (letters, digits) = text.split_at(text.bytes().take_while(u8::is_ascii_uppercase).count());
    if text.is_empty() || letters.len() > 3 || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let column_number = letters.bytes().fold(0, |sum, letter| sum * 26 + u32::from(letter - b'@'));
    let row =
        if digits.is_empty() { None } else { Some(digits.parse::<u32>().ok()?.checked_sub(1)?) };
    Some((row, column_number.checked_sub(1)))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use rust_xlsxwriter::utility::{cell_range, cell_range_absolute};

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn parses_what_a_spreadsheet_writes(row in 0..=LAST_ROW_INDEX, column in 0..16_384_u16) {
            let (start, end) = ((row / 2, (column / 2).into()), (row, column.into()));
            for format_range in [cell_range, cell_range_absolute] {
                let text = format_range(row / 2, column / 2, row, column);
                prop_assert_eq!(parse_range(&text), Some(Dimensions { start, end }));
            }
        }

        #[test]
        fn any_text_gives_an_ordered_range_or_none(text in "[A-Z0-9$:æ]{0,12}") {
            prop_assert!(parse_range(&text).is_none_or(|range| range.start <= range.end));
        }
    }
}
