//! WAV input and the stored state.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = quayvox_headset::StoredState::decode(bytes);
    let mut samples = quayvox_client::WavReader::new(bytes).into_iter().flatten().flatten();
    assert!(samples.all(|sample| sample.abs() <= 1.0));
});
