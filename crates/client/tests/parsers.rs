//! The parsers of commands, button bindings and WAV files.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use quayvox_client::{ButtonBinding, Command, WavReader};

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

/// Returns a mono WAV file whose format follows a chunk of odd size. `tag` is 1 or 3.
fn build_wav(tag: u16, sample_size: u16, bit_count: u16, data_size: u32, data: &[u8]) -> Vec<u8> {
    let format =
        [0xfffe, 1, 48_000, 0, 0, 0, sample_size, 8 * sample_size, 22, bit_count, 0, 0, tag];
    let format = format.map(u16::to_le_bytes);
    let header = b"RIFF\xff\xff\xff\xffWAVELIST\x03\0\0\0abc\0fmt \x28\0\0\0";
    [header, format.as_flattened(), &[0; 14], b"data", &data_size.to_le_bytes(), data].concat()
}

#[test]
fn reports_a_truncated_wav_file_after_its_samples() {
    let file = build_wav(1, 2, 16, 8, &[0; 4]);
    let results = WavReader::new(&file[..]).unwrap().map(|sample| sample.is_ok());
    assert!(results.eq([true, true, false]));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn each_wav_layout_gives_the_same_samples(values: [i16; 20]) {
        let expected = values.map(|value| f32::from(value) / 32768.0);
        let encode_integers = |shift: u32, size: usize| -> Vec<u8> {
            values.iter().flat_map(|value| (i32::from(*value) << shift).to_le_bytes().into_iter().take(size)).collect()
        };
        let mut low_bytes = encode_integers(8, 4);
        low_bytes[0] = 1;
        for (tag, sample_size, bit_count, data) in [
            (1, 2, 16, encode_integers(0, 2)),
            (1, 3, 24, encode_integers(8, 3)),
            (1, 4, 24, encode_integers(16, 4)),
            (1, 4, 24, low_bytes),
            (1, 4, 32, encode_integers(16, 4)),
            (3, 4, 32, expected.map(f32::to_le_bytes).concat()),
            (3, 8, 64, expected.map(|sample| f64::from(sample).to_le_bytes()).concat()),
        ] {
            for data_size in [data.len() as u32, 0, 0x7fff_f000, u32::MAX] {
                let file = build_wav(tag, sample_size, bit_count, data_size, &data);
                let samples: Vec<_> = WavReader::new(&file[..]).unwrap().map(Result::unwrap).collect();
                prop_assert_eq!(samples.len(), expected.len());
                prop_assert!(samples.iter().zip(expected).all(|(sample, expected)| (sample - expected).abs() < 1e-6));
            }
        }
    }

    #[test]
    fn a_damaged_wav_file_gives_an_error_or_samples_in_range(edits: [(usize, u8); 3], data: [u8; 32]) {
        let mut file = build_wav(3, 4, 32, 32, &data);
        let length = file.len();
        edits.into_iter().for_each(|(index, byte)| file[index % length] = byte);
        let mut samples = WavReader::new(&file[..]).into_iter().flatten().flatten();
        prop_assert!(samples.all(|sample| sample.abs() <= 1.0));
    }
}
