//! CSV and XLSX rosters and staff lists.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = quayvox_roster::Roster::parse(bytes, None);
    let _ = quayvox_roster::StaffList::parse(bytes, None);
});
