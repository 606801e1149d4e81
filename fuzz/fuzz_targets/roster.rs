//! CSV and XLSX rosters.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = quayvox_roster::Roster::parse(bytes, None);
});
