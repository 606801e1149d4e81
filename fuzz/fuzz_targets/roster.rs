//! CSV and XLSX rosters, staff lists and lists of places.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = quayvox_roster::Roster::parse(bytes, None);
    let _ = quayvox_roster::StaffList::parse(bytes, None);
    let places = quayvox_roster::PlaceList::parse(bytes, None);
    let _ = places.map(|places| places.resolve_rows(&Default::default()));
});
