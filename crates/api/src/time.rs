//! Times as people type them.

use jiff::civil::DateTime;
use jiff::fmt::temporal::Pieces;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};
use jiff::{SignedDuration, Timestamp, Zoned};
use serde::Deserialize;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParseTimeError {
    #[error("time must look like \"2027-03-28 06:00\" or 2027-03-28T06:00+02:00, got {0:?}")]
    Syntax(String),
    #[error("time zone must be an IANA name such as Europe/Copenhagen, got {0:?}")]
    UnknownZone(String),
    #[error("the UTC offset in {0:?} is not that of its zone at that time; remove one of them")]
    ConflictingOffset(String),
    #[error("{0} does not exist, because clocks go forward for daylight saving; pick another time")]
    Skipped(DateTime),
    #[error("{0} occurs twice, because clocks go back; write {0}{1} or {0}{2}")]
    Repeated(DateTime, Offset, Offset),
}

/// Parses a time with a UTC offset, or a local time in the zone that follows it in brackets, or
/// else in `time_zone` (default: the system's).
pub fn parse_time(text: &str, time_zone: Option<&str>) -> Result<Timestamp, ParseTimeError> {
    let zone = match time_zone {
        Some(name) => parse_time_zone(name)?,
        None => TimeZone::system(),
    };
    let text = text.trim();
    let to_syntax_error = |_| ParseTimeError::Syntax(text.into());
    let annotated_zone = Pieces::parse(text).map_err(to_syntax_error)?.to_time_zone();
    let annotated_zone = annotated_zone.map_err(|_| ParseTimeError::UnknownZone(text.into()))?;
    if let Ok(timestamp) = text.parse() {
        if annotated_zone.is_some() && text.parse::<Zoned>().is_err() {
            return Err(ParseTimeError::ConflictingOffset(text.into()));
        }
        return Ok(timestamp);
    }
    let zone = annotated_zone.unwrap_or(zone);
    let local_time: DateTime = text.parse().map_err(to_syntax_error)?;
    match zone.to_ambiguous_timestamp(local_time).offset() {
        AmbiguousOffset::Unambiguous { offset } => {
            offset.to_timestamp(local_time).map_err(to_syntax_error)
        }
        AmbiguousOffset::Gap { .. } => Err(ParseTimeError::Skipped(local_time)),
        AmbiguousOffset::Fold { before, after } => {
            Err(ParseTimeError::Repeated(local_time, before, after))
        }
    }
}

pub fn parse_time_zone(name: &str) -> Result<TimeZone, ParseTimeError> {
    TimeZone::get(name).map_err(|_| ParseTimeError::UnknownZone(name.into()))
}

/// Returns the last instant of the day, hour, minute or second that `text` names.
pub fn parse_end_time(text: &str, time_zone: Option<&str>) -> Result<Timestamp, ParseTimeError> {
    let start = parse_time(text, time_zone)?;
    let text = text.trim();
    let (date_time, annotation) = text.split_at(text.find('[').unwrap_or(text.len()));
    let Some((_, time)) = date_time.split_once(['T', 't', ' ']) else {
        return parse_end_time(&format!("{date_time} 23:59{annotation}"), time_zone);
    };
    let time = time.split(['+', '-']).next().unwrap_or_default();
    let precision_s = match time.matches(char::is_numeric).count() {
        2 => 3600,
        4 => 60,
        6 => 1,
        _ => return Ok(start),
    };
    Ok(start.checked_add(SignedDuration::new(precision_s, -1)).unwrap_or(start))
}

pub(crate) fn deserialize_end_time<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Timestamp>, D::Error> {
    let text = Option::<String>::deserialize(deserializer)?;
    text.map(|text| parse_end_time(&text, None).map_err(serde::de::Error::custom)).transpose()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_danish_time(text: &str) -> Result<String, ParseTimeError> {
        parse_time(text, Some("europe/copenhagen")).map(|time| time.to_string())
    }

    #[test]
    fn uses_the_offset_of_the_given_date() {
        assert_eq!(parse_danish_time("2027-03-27 06:00").unwrap(), "2027-03-27T05:00:00Z");
        assert_eq!(parse_danish_time(" 2027-03-28T06:00 ").unwrap(), "2027-03-28T04:00:00Z");
    }

    #[test]
    fn end_time_includes_its_whole_last_unit() {
        for (text, expected) in [
            ("2027-01-08 16:11+01:00", "2027-01-08T15:11:59.999999999Z"),
            ("2027-01-08T16:11:08Z", "2027-01-08T16:11:08.999999999Z"),
            ("2027-01-08T16:11:08.5Z", "2027-01-08T16:11:08.5Z"),
            ("2027-01-08[Asia/Tokyo]", "2027-01-08T14:59:59.999999999Z"),
            ("2027-01-08", "2027-01-08 23:59:59.999999999"),
        ] {
            assert_eq!(parse_end_time(text, None).unwrap(), parse_time(expected, None).unwrap());
        }
    }

    #[test]
    fn uses_the_zone_in_brackets() {
        assert_eq!(
            parse_danish_time("2028-06-01T06:00[Asia/Tokyo]").unwrap(),
            "2028-05-31T21:00:00Z"
        );
        assert_eq!(
            parse_danish_time("2028-06-01T06:00Z[Asia/Tokyo]").unwrap(),
            "2028-06-01T06:00:00Z"
        );
        for text in ["2028-06-01T06:00[Europe/Nowhere]", "2028-06-01T06:00+01:00[Asia/Tokyo]"] {
            parse_danish_time(text).unwrap_err();
        }
    }

    #[test]
    fn rejects_skipped_time() {
        assert!(matches!(parse_danish_time("2027-03-28 02:30"), Err(ParseTimeError::Skipped(_))));
    }

    #[test]
    fn repeated_time_needs_an_offset() {
        let message = parse_danish_time("2027-10-31 02:30").unwrap_err().to_string();
        let suggestion = message.rsplit(' ').next().unwrap();
        assert_eq!(parse_danish_time(suggestion).unwrap(), "2027-10-31T01:30:00Z");
    }

    #[test]
    fn rejects_ambiguous_day_and_month() {
        assert!(matches!(parse_danish_time("03/04/2027 06:00"), Err(ParseTimeError::Syntax(_))));
    }
}
