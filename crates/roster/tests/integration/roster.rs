//! Import and export against real snapshots.

use std::time::Instant;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use quayvox_roster::*;
use quayvox_routing::operation::AddChannel;
use quayvox_routing::{Change, Lineage, Operation, Snapshot};
use rust_xlsxwriter::Workbook;

const CREATE_ALL: PlanOptions = PlanOptions { create_users: true, create_channels: true };

fn apply_operations(snapshot: &Snapshot, operations: Vec<Operation>) -> Snapshot {
    if operations.is_empty() {
        return snapshot.clone();
    }
    snapshot.apply_change(&Change { operations }).unwrap().snapshot
}

fn create_port() -> Snapshot {
    let mut operations = vec![Operation::add_site("Østhavn")];
    operations.extend(["Sjak 1", "Sjak 2", "Fælles"].map(Operation::add_channel));
    for user in ["Søren Ågård", "Anna Bæk", "Anne Bæk"] {
        operations.extend([
            Operation::add_user(user),
            Operation::join_channel(user, "Sjak 1", false),
            Operation::join_channel(user, "Fælles", true),
        ]);
    }
    apply_operations(&Snapshot::new(Lineage(1)), operations)
}

fn plan_file(snapshot: &Snapshot, file: impl AsRef<[u8]>, options: PlanOptions) -> Plan {
    Roster::parse(file.as_ref(), None).unwrap().plan_change(snapshot, options, |_| Ok(()))
}

/// Each sheet is a name, and text with `;` between cells.
fn create_workbook(sheets: &[(&str, &str)]) -> Vec<u8> {
    let mut workbook = Workbook::new();
    for (name, text) in sheets {
        workbook
            .add_worksheet()
            .set_name(*name)
            .unwrap()
            .write_row_matrix(0, 0, text.lines().map(|line| line.split(';')))
            .unwrap();
    }
    workbook.save_to_buffer().unwrap()
}

#[test]
fn each_way_of_saving_a_file_gives_the_same_change_and_row_number() {
    let text = "Vagtplan, uge 12;;\r\n\r\n NAVN ;kanal;Telefon\r\n;;\r\n\r\nsøren ågård;SJAK 2;12345678\r\nAnna Bæk;Sjak 1;\r\n";
    for file in [
        text.into(),
        text.replace(' ', "\u{a0}").into(),
        format!("\u{feff}{text}").into(),
        text.replace(';', ",").replace("\r\n", "\r").into(),
        text.chars().map(|character| character as u8).collect(),
        format!("\u{feff}{}", text.replace(';', "\t"))
            .encode_utf16()
            .flat_map(u16::to_le_bytes)
            .collect(),
        create_workbook(&[("Forside", "Uge 12"), ("Plan", text)]),
    ] {
        let plan = plan_file(&create_port(), file, PlanOptions::default());
        assert_eq!((plan.preview.row_count, plan.preview.changes[0].row), (2, 6));
        assert_eq!(plan.preview.ignored_columns, ["Telefon"]);
        assert_eq!(
            plan.into_operations().unwrap(),
            [Operation::move_user("Søren Ågård", "Sjak 1", "Sjak 2")]
        );
    }
}

#[test]
fn unknown_and_duplicate_names_get_a_row_and_a_suggestion() {
    let file = "Name;Channel;Site\nAagaard, Soeren;Sjak2\nAnna Bæk;Sjak 2;Osthavn\nANNA BÆK\n;Sjak 1\nZacharias";
    let message = plan_file(&create_port(), file, PlanOptions::default())
        .into_operations()
        .unwrap_err()
        .to_string();
    let expected_lines = [
        r#"row 2: user "Aagaard, Soeren" does not exist; did you mean "Søren Ågård"?"#,
        r#"row 2: channel "Sjak2" does not exist; did you mean "Sjak 2"?"#,
        r#"row 3: site "Osthavn" does not exist; did you mean "Østhavn"?"#,
        r#"row 4: user "ANNA BÆK" is already in row 3; use one row per user, with one column per channel; did you mean "Anne Bæk"?"#,
        "row 5: the name is empty",
        r#"row 6: user "Zacharias" does not exist"#,
    ];
    assert_eq!(message.lines().skip(1).collect::<Vec<_>>(), expected_lines);
}

#[test]
fn an_ambiguous_or_oversized_file_is_refused_with_its_cause() {
    let two_shifts = create_workbook(&[("Dag", "Navn;Kanal\nAnna"), ("Nat", "Navn;Kanal\nAnne")]);
    assert!(Roster::parse(&two_shifts, Some("nat")).is_ok());
    for (file, expected_text) in [
        (&b""[..], "no header row"),
        (b"Name;User\na;b", "more than one name column"),
        (b"Name,Channel\nHansen, Bo,Sjak 1", "row 2: \"Sjak 1\" is in a column with no header"),
        (&two_shifts, r#"["Dag", "Nat"]"#),
        (&two_shifts[..500], "not a readable XLSX"),
        (format!("Name\n{}", "a\n".repeat(MAX_ROW_COUNT)).as_bytes(), "at most 200000 rows"),
    ] {
        let message = Roster::parse(file, None).unwrap_err().to_string();
        assert!(message.contains(expected_text), "{message}");
    }
}

#[test]
#[ignore = "a measurement, for a release build"]
fn measures_large_rosters() {
    for user_count in [9_000, 90_000] {
        let create_file = |surname: &str, shift: usize| -> String {
            let rows = (0..user_count).map(|index| {
                format!(
                    "Søren {surname} {index};Sjak {};Fælles\n",
                    (index + shift) % (user_count / 15)
                )
            });
            ["Navn;Kanal;Lytter\n".into()].into_iter().chain(rows).collect()
        };
        let operations = plan_file(&create_port(), create_file("Hansen", 0), CREATE_ALL)
            .into_operations()
            .unwrap();
        let snapshot = apply_operations(&create_port(), operations);
        for (name, file) in [
            ("CSV", create_file("Hansen", 1).into()),
            ("XLSX", create_workbook(&[("Plan", &create_file("Hansen", 1))])),
            ("CSV with every name wrong", create_file("Jensen", 1).into()),
        ] {
            let start_time = Instant::now();
            let preview = plan_file(&snapshot, file, PlanOptions::default()).preview;
            println!("{user_count} rows, {name}: {:?}", start_time.elapsed());
            assert_eq!(preview.changes.len() + preview.issue_count, user_count);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 128, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn applying_a_roster_leaves_no_difference(rosters in prop::collection::vec(any::<[Option<bool>; 4]>(), 1..5)) {
        let mut snapshot = create_port();
        for rights in rosters {
            let cells = rights.iter().enumerate().map(|(index, right)| match right {
                None => ";;".into(),
                Some(true) => format!(";Sjak {index};"),
                Some(false) => format!(";;Sjak {index}"),
            }).collect::<String>();
            let file = format!("Name;Site{}\nAnna Bæk;Østhavn{cells}\nBo;{cells}", ";Channel;Listen".repeat(4));
            snapshot = apply_operations(&snapshot, plan_file(&snapshot, &file, CREATE_ALL).into_operations().unwrap());
            prop_assert_eq!(snapshot.find_user("Bo").unwrap().channels.len(), rights.iter().flatten().count());
            prop_assert_eq!(plan_file(&snapshot, &file, CREATE_ALL).into_operations().unwrap(), []);
        }
    }

    #[test]
    fn an_export_keeps_names_as_text_and_imports_unchanged(name in "['=+@0a-]['=+@0-9æøå\";,_x<&|-]{0,8}") {
        let operations = vec![Operation::add_user(&name), Operation::add_channel(&name), Operation::join_channel(&name, &name, false)];
        let snapshot = apply_operations(&create_port(), operations);
        for format in [ExportFormat::Csv, ExportFormat::Xlsx] {
            let file = export_roster(&snapshot, format).unwrap();
            let plan = plan_file(&snapshot, &file, PlanOptions::default());
            prop_assert_eq!(plan.preview.row_count, 4);
            prop_assert_eq!(plan.into_operations().unwrap(), []);
            if let Ok(text) = String::from_utf8(file) {
                prop_assert!(!text.lines().any(|line| line.trim_start_matches('"').starts_with(['=', '+', '-', '@'])));
            }
        }
    }

    #[test]
    fn a_damaged_file_gives_an_error_or_a_valid_change(edits in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4)) {
        let snapshot = create_port();
        for format in [ExportFormat::Csv, ExportFormat::Xlsx] {
            let mut file = export_roster(&snapshot, format).unwrap();
            edits.iter().for_each(|(index, byte)| *index.get_mut(&mut file) = *byte);
            let plan = Roster::parse(&file, None).map(|roster| roster.plan_change(&snapshot, CREATE_ALL, |_| Ok(())));
            if let Ok(Ok(operations)) = plan.map(Plan::into_operations) {
                let change = Change { operations };
                prop_assert!(change.operations.is_empty() || snapshot.apply_change(&change).is_ok());
            }
        }
    }
}

#[test]
fn only_a_row_that_requests_another_change_conflicts_with_a_concurrent_one() {
    let base = create_port();
    let mute = Operation::from(quayvox_routing::operation::Mute { user: "Anna Bæk".into() });
    let move_to_second = Operation::move_user("Anna Bæk", "Sjak 1", "Sjak 2");
    let leave = Operation::leave_channel("Anna Bæk", "Sjak 1");
    for (channel, concurrent, conflicting_rows, operation_count) in [
        ("Sjak 2", mute, vec![], 2),
        ("Sjak 1", move_to_second.clone(), vec![], 1),
        ("Sjak 2", move_to_second, vec![], 1),
        ("Sjak 2", leave, vec![2], 1),
    ] {
        let file = format!("Navn;Kanal\nAnna Bæk;{channel}\nAnne Bæk;Sjak 2");
        let roster = Roster::parse(file.as_bytes(), None).unwrap();
        let current = apply_operations(&base, vec![concurrent]);
        let mut plan = roster.plan_change(&current, PlanOptions::default(), |_| Ok(()));
        let conflicts = plan.remove_concurrent_changes(&roster, &base, &current);
        assert_eq!(Vec::from_iter(conflicts.iter().map(|change| change.row)), conflicting_rows);
        assert_eq!(plan.into_operations().unwrap().len(), operation_count);
    }
}

#[test]
fn only_another_sites_evacuation_channel_replaces_an_evacuation_channel() {
    let mut operations = vec![Operation::add_site("Vesthavn")];
    for (name, site) in [("Øst", Some("Østhavn")), ("Vest", Some("Vesthavn")), ("Alle", None)] {
        let (name, site) = (name.into(), site.map(String::from));
        operations.push(AddChannel { name, site, evacuation: true, ..Default::default() }.into());
    }
    operations.extend(["Øst", "Alle"].map(|name| Operation::join_channel("Anna Bæk", name, true)));
    let port = apply_operations(&create_port(), operations);
    for (listen_cell, expected) in [
        ("", "Alle, Sjak 2, Øst"),
        ("Sjak 1", "Alle, Sjak 1, Sjak 2, Øst"),
        ("Alle", "Alle, Sjak 2, Øst"),
        ("Vest", "Alle, Sjak 2, Vest"),
    ] {
        let file = format!("Name;Channel;Listen\nAnna Bæk;Sjak 2;{listen_cell}");
        let plan = plan_file(&port, file, PlanOptions::default());
        let applied = apply_operations(&port, plan.into_operations().unwrap());
        let channels = applied.iter_user_channels(applied.find_user("Anna Bæk").unwrap());
        let mut names = Vec::from_iter(channels.map(|channel| &*channel.name));
        names.sort();
        assert_eq!(names.join(", "), expected);
    }
}
