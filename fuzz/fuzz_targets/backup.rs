//! Backups, which are the control group's encoded state.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = quayvox_control::State::decode(bytes);
});
