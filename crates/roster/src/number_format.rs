//! The text that a spreadsheet shows for a cell, where that is the same in every locale.

/// Larger integers are shown with an exponent.
const MAX_INTEGER: f64 = 1e11;
const COLORS: [&str; 7] = ["black", "blue", "cyan", "green", "magenta", "red", "yellow"];

/// Returns `None` unless `number` is a natural number, and `format_code` only pads it with zeros
/// and surrounds it with literal text.
pub fn format_number(number: f64, format_code: &str) -> Option<String> {
    if number.fract() != 0.0 || !(0.0..MAX_INTEGER).contains(&number) {
        return None;
    }
    let (prefix, placeholder, suffix) = split_section(format_code)?;
    let width = match placeholder.to_lowercase().as_str() {
        "general" | "@" => 1,
        "" => return None,
        digits => {
            let zeros = digits.trim_start_matches('#');
            let is_shown = number > 0.0 || !zeros.is_empty();
            (is_shown && zeros.bytes().all(|byte| byte == b'0')).then_some(zeros.len())?
        }
    };
    let digits = (number as u64).to_string();
    Some(format!("{prefix}{}{digits}{suffix}", "0".repeat(width.saturating_sub(digits.len()))))
}

/// Returns the digits of an integer that was saved with digit groups or a zero fraction, such as
/// `12.345,00`, and any other `text` as it is. Three digits after a separator are a group.
pub fn remove_number_format(text: &str) -> String {
    let fraction = text.rsplit_once(['.', ',']).filter(|(_, zeros)| matches!(*zeros, "0" | "00"));
    let integer = fraction.map_or(text, |(integer, _)| integer);
    let groups = Vec::from_iter(integer.split(['.', ',', ' ', '\'', '’', '\u{a0}', '\u{202f}']));
    let is_integer = groups.iter().all(|group| group.bytes().all(|byte| byte.is_ascii_digit()))
        && !groups[0].is_empty()
        && groups[1..].iter().all(|group| group.len() == 3 && groups[0].len() <= 3);
    if is_integer { groups.concat() } else { text.into() }
}

/// Returns `None` if `format_code` hides `text`, or is not understood.
pub fn format_text(text: &str, format_code: &str) -> Option<String> {
    let last_section = format_code.rsplit(';').next()?;
    if !last_section.contains('@') && format_code.split(';').count() < 4 {
        return Some(text.into());
    }
    let (prefix, placeholder, suffix) = split_section(last_section)?;
    (placeholder == "@").then(|| format!("{prefix}{text}{suffix}"))
}

/// Returns the literal text before the placeholder, the placeholder, and the literal text after it.
fn split_section(section: &str) -> Option<(String, String, String)> {
    let (mut prefix, mut placeholder, mut suffix) = <(String, String, String)>::default();
    let mut characters = section.chars();
    while let Some(character) = characters.next() {
        let literal = if placeholder.is_empty() { &mut prefix } else { &mut suffix };
        match character {
            '"' => literal.extend(characters.by_ref().take_while(|quoted| *quoted != '"')),
            '\\' => literal.push(characters.next()?),
            '[' => {
                let tag = String::from_iter(characters.by_ref().take_while(|next| *next != ']'));
                // A locale id of more than four digits selects other numerals.
                let is_locale = tag.strip_prefix("$-").is_some_and(|id| id.len() <= 4);
                (is_locale || COLORS.contains(&tag.to_lowercase().as_str())).then_some(())?;
            }
            // Pads by the width of the next character.
            '_' => literal.extend(characters.next().and(Some(' '))),
            ' ' | '-' | '(' | ')' => literal.push(character),
            _ if suffix.is_empty() => placeholder.push(character),
            _ => return None,
        }
    }
    Some((prefix, placeholder, suffix))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    #[test]
    fn refuses_formats_that_depend_on_the_locale_or_hide_the_value() {
        for format_code in ["0.00", "#,##0", "0%", ";;;", "[>5]\"A\"0;0", "00-00", "\"Kran\""] {
            assert_eq!(format_number(7.0, format_code), None, "{format_code}");
        }
        assert_eq!(format_number(7.5, "General"), None);
        assert_eq!(format_text("Kran 7", ";;;"), None);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn removes_groups_and_a_zero_fraction(
            groups in proptest::collection::vec(0..1000_u32, 1..4),
            separator in "[.,' \u{a0}]?",
            fraction in "([.,]00?)?",
        ) {
            let groups = Vec::from_iter(groups.iter().map(|group| format!("{group:03}")));
            let text = groups.join(&separator);
            prop_assert_eq!(remove_number_format(&(text.clone() + &fraction)), groups.concat());
            prop_assert_eq!(remove_number_format(&(text.clone() + ".5")), text + ".5");
        }

        #[test]
        fn shows_literals_and_padding(number: u32, prefix in "[^\";]{0,8}", width in 1..12_usize) {
            let format_code = format!("\"{prefix}\"{}\\x", "0".repeat(width));
            let expected = format!("{prefix}{number:0width$}x");
            prop_assert_eq!(format_number(number.into(), &format_code), Some(expected));
            prop_assert_eq!(format_text("7", &format!("\"{prefix}\"@")), Some(prefix + "7"));
        }
    }
}
