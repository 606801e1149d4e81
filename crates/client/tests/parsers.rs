//! The parsers of commands and button bindings.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use quayvox_client::{ButtonBinding, Command};

#[test]
fn a_binding_takes_a_key_name_or_number_and_a_path_with_colons() {
    let parse_binding = |key| {
        format!("talk=/dev/input/by-path/pci-0000:00:14.0-kbd:{key}").parse::<ButtonBinding>()
    };
    assert_eq!(parse_binding("key_f1").unwrap(), parse_binding("59").unwrap());
    assert!(parse_binding("F99").unwrap_err().to_string().ends_with(r#"got "F99""#));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn a_channel_name_survives_any_case_and_spacing(prefix in " ?(?i:channel)[ \t]+", name in r"\w([\w ]*\w)?") {
        prop_assert_eq!(format!("{prefix}{name}\r\n").parse::<Command>().unwrap(), Command::SelectChannel(name));
    }

    #[test]
    fn errors_escape_control_characters(text in "(mode |talk=|press=)?(?s:.){0,20}:?(?s:.){0,9}") {
        let messages = [
            text.parse::<Command>().err().map(|error| error.to_string()),
            text.parse::<ButtonBinding>().err().map(|error| error.to_string()),
        ];
        prop_assert!(messages.iter().flatten().all(|message| !message.contains(char::is_control)));
    }
}
