//! Lists of access points, as Wi-Fi controllers and spreadsheets save them.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use quayvox_roster::{PlaceList, PlaceRow};
use quayvox_routing::operation::AddSite;
use quayvox_routing::{Change, Snapshot};

fn parse_bytes(bytes: &[u8]) -> Result<Vec<PlaceRow>, String> {
    let change = Change::from_iter([AddSite { name: "Øst".into() }]);
    let snapshot = Snapshot::default().apply_change(&change).unwrap().snapshot;
    let list = PlaceList::parse(bytes, None).map_err(|error| error.to_string())?;
    list.resolve_rows(&snapshot.topology).map_err(|error| error.to_string())
}

#[test]
fn saved_files_equal_a_clean_one() {
    let clean = "BSSID,Name,Site\n02:00:5e:10:00:0a,Berth 3,Øst\n02:00:5e:10:00:0b,Berth 3,Øst\n";
    let expected = [0x0a, 0x0b].map(|byte| PlaceRow {
        bssid: 0x0200_5e10_0000 + byte,
        name: "Berth 3".into(),
        site: "Øst".into(),
    });
    let files: [&[u8]; 4] = [
        clean.as_bytes(),
        "\u{feff}Access points;;\r\n\r\nTerminal;AP Name;BSSID;Channel\r\nøst ;Berth  3;02-00-5E-10-00-0B;36\r\n;;\r\nØST;Berth 3;0200.5e10.000a;1".as_bytes(),
        b"MAC address\tPlace\tSted\n02005e10000a\tBerth 3\t\xd8st\n02005E10000B\tBerth 3\t\xd8st\n",
        &[clean, clean].concat().into_bytes(),
    ];
    for file in files {
        assert_eq!(parse_bytes(file).unwrap(), expected);
    }
}

#[test]
fn errors_name_the_row_and_the_cause() {
    for (rows, expected) in [
        ("02:00:5e:10:00,Berth 3,Øst", "row 2: the BSSID must have 12"),
        ("+2005e10000a,Berth 3,Øst", "row 2: the BSSID must have 12"),
        ("", "the file has no row"),
        (",Berth 3,Øst", "row 2: the BSSID must have 12"),
        ("02005e10000a,,Øst", "row 2: the name must have"),
        ("02005e10000a,Berth 3,Vest", "row 2: the site must be one of [\"Øst\"], got \"Vest\""),
        ("02005e10000a,Berth 3,Øst\n\n02:00:5e:10:00:0A,Gate,Øst", "row 4: row 2 gives this BSSID"),
    ] {
        let error = parse_bytes(format!("BSSID,Name,Site\n{rows}\n").as_bytes()).unwrap_err();
        assert!(error.starts_with(expected), "{error}");
    }
    for (file, expected) in
        [("BSSID,Name\n", "no Site column"), ("Name,Site\n", "no BSSID column"), ("", "BSSID")]
    {
        let error = parse_bytes(file.as_bytes()).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn any_bssid_is_read_in_each_notation(bssid in 0..1u64 << 48, separator in "[-:. ]?", group in 1..3usize) {
        let digits = format!("{bssid:012X}");
        let groups = digits.as_bytes().chunks(2 * group).map(|chunk| str::from_utf8(chunk).unwrap());
        let file = format!("BSSID;Name;Site\n{};Gate;Øst\n", Vec::from_iter(groups).join(&separator));
        prop_assert_eq!(parse_bytes(file.as_bytes()).unwrap()[0].bssid, bssid);
    }

    #[test]
    fn any_row_gives_a_place_or_an_error(row in "\\PC{0,40}") {
        let result = parse_bytes(format!("BSSID,Name,Site\n02005e10000a,Gate,Øst\n{row}\n").as_bytes());
        prop_assert!(result.map_or(true, |places| places.iter().any(|place| place.name == "Gate")));
    }
}
