//! Rosters with employee numbers.

use quayvox_roster::*;
use quayvox_routing::operation::AddDevice;
use quayvox_routing::{Change, Operation, Snapshot};
use rust_xlsxwriter::{Format, Workbook};

const CREATE: PlanOptions = PlanOptions { create_users: true, create_channels: true };
const MATCH: PlanOptions = PlanOptions { create_users: false, create_channels: true };

fn apply_roster(
    snapshot: &Snapshot,
    file: &[u8],
    options: PlanOptions,
) -> Result<Snapshot, String> {
    let roster = Roster::parse(file, None).map_err(|error| error.to_string())?;
    let plan = roster.plan_change(snapshot, options, |_| Ok(()));
    let operations = plan.into_operations().map_err(|error| error.to_string())?;
    if operations.is_empty() {
        return Ok(snapshot.clone());
    }
    Ok(snapshot.apply_change(&Change { operations }).unwrap().snapshot)
}

fn create_port() -> Snapshot {
    let device = Operation::from(AddDevice { label: "Unit".into(), site: None, id: None });
    let snapshot = Snapshot::default().apply_change(&device.into()).unwrap().snapshot;
    let file = "Medarbejdernr.;Navn;Kanal\n001234;Jan;A\n7;Jan;A\n8;Bo;A\n;Eva;A";
    apply_roster(&snapshot, file.as_bytes(), CREATE).unwrap()
}

fn list_members(snapshot: &Snapshot) -> Vec<String> {
    let members = snapshot.find_channel("B").unwrap().listeners.iter();
    members.map(|id| snapshot.users[id].build_reference()).collect()
}

#[test]
fn a_number_matches_however_a_spreadsheet_saved_it() {
    let texts = ["1234", "01234", "1.234", "1,234.00", "1234,0", "1\u{a0}234"];
    let mut files =
        Vec::from(texts.map(|text| format!("Number;Name;Channel\n{text};Jan;B").into_bytes()));
    files.extend(["Employee no,Channel\n1234,B", "Name,Channel\nJan (1234),B"].map(Vec::from));
    files.push("Name,Number,Channel\nJan Married,1234,B".into());
    for format_code in ["General", "00000000", "#,##0", "0.00"] {
        let mut workbook = Workbook::new();
        let sheet = workbook.add_worksheet();
        sheet.write_row_matrix(0, 0, [["Name", "Channel", "Number"], ["Jan", "B", ""]]).unwrap();
        let format = Format::new().set_num_format(format_code);
        sheet.write_number_with_format(1, 2, 1234, &format).unwrap();
        files.push(workbook.save_to_buffer().unwrap());
    }
    for (index, file) in files.iter().enumerate() {
        let members = apply_roster(&create_port(), file, MATCH).map(|port| list_members(&port));
        assert_eq!(members, Ok(vec!["Jan (001234)".into()]), "file {index}");
    }
}

#[test]
fn a_row_that_could_mean_two_people_is_an_issue() {
    for (rows, options, expected) in [
        ("Jan;;B", CREATE, r#"use one of "Jan (001234)", "Jan (7)""#),
        ("Jan;n/a;B", CREATE, "is ambiguous"),
        ("Bo;7;B", CREATE, r#"belongs to "Jan (7)", not to "Bo""#),
        ("Jan;8;B", CREATE, r#"belongs to "Bo", not to "Jan""#),
        ("Bo;9;B", MATCH, r#"with number "9" does not exist"#),
        ("Jan;1,23E+11;B", CREATE, "number must have"),
        ("Jan;7;B\n;007;A", CREATE, "already in row 2"),
        ("Ib;9;B\nEva;09;A", CREATE, "already in row 2"),
        ("Ib;9;B\nIb;;A", CREATE, "each needs a number"),
        ("Ib;9;B\n9;;A", CREATE, r#"row 3: "9" cannot be both"#),
        ("Unit;;B", CREATE, "pooled device"),
    ] {
        let file = format!("Name;Number;Channel\n{rows}");
        let error = apply_roster(&create_port(), file.as_bytes(), options).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn only_create_users_adds_a_namesake_or_assigns_a_number() {
    let file = b"Name;Number;Channel\nBo;9;B\nBo;8;B\nEva;10;B";
    let port = apply_roster(&create_port(), file, CREATE).unwrap();
    assert_eq!(list_members(&port), ["Bo (8)", "Eva (10)", "Bo (9)"]);
    let port = apply_roster(&create_port(), b"Name;Number;Channel\nEva;10;B", MATCH).unwrap();
    assert_eq!(list_members(&port), ["Eva"]);
}

#[test]
fn an_export_recreates_the_people_and_omits_the_devices() {
    let port = create_port();
    for format in [ExportFormat::Csv, ExportFormat::Xlsx] {
        let file = export_roster(&port, format).unwrap();
        assert_eq!(apply_roster(&port, &file, CREATE), Ok(port.clone()));
        let copy = apply_roster(&Snapshot::default(), &file, CREATE).unwrap();
        let names = Vec::from_iter(copy.users.values().map(|user| user.build_reference()));
        assert_eq!(names, ["Bo (8)", "Eva", "Jan (001234)", "Jan (7)"]);
    }
}

#[test]
fn a_new_user_needs_a_name_with_a_letter_or_digit() {
    for (row, expected) in [
        ("```", "has no letter or digit"),
        ("-----;;", "has no letter or digit"),
        (";9;B", "the row has no name"),
    ] {
        let file = format!("Name;Number;Channel\nBo;8;B\n{row}");
        let error = apply_roster(&create_port(), file.as_bytes(), CREATE).err().unwrap_or_default();
        assert!(error.contains("row 3") && error.contains(expected), "{row}: {error}");
    }
}

#[test]
fn a_csv_export_that_is_saved_as_a_workbook_changes_nothing() {
    let snapshot = create_port();
    let csv = String::from_utf8(export_roster(&snapshot, ExportFormat::Csv).unwrap()).unwrap();
    assert!(csv.contains("'001234"));
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet();
    for (line, row) in csv.trim_start_matches('\u{feff}').lines().zip(0..) {
        sheet.write_row(row, 0, line.split(';')).unwrap();
    }
    let applied = apply_roster(&snapshot, &workbook.save_to_buffer().unwrap(), MATCH).unwrap();
    assert_eq!(applied.revision, snapshot.revision);
}

#[test]
fn a_name_may_have_two_columns_or_a_longer_header() {
    for file in [
        "Medarbejdernavn;Kanal\nIda Møller;B",
        "Fornavn;Efternavn;Kanal\nIda;Møller;B",
        "Last name,First name,Channel\nMøller,Ida,B",
        "Fornavn;Navn;Efternavn;Kanal\nIda;Ida Møller;Møller;B",
    ] {
        let snapshot = apply_roster(&create_port(), file.as_bytes(), CREATE).unwrap();
        assert_eq!(list_members(&snapshot), ["Ida Møller"], "{file}");
    }
}

#[test]
fn a_total_row_creates_no_user() {
    for total in ["Total;1", "I alt: 1;", "SUM"] {
        let file = format!("Navn;Kanal\nEva;B\n{total}");
        let error = apply_roster(&create_port(), file.as_bytes(), CREATE).err().unwrap();
        assert!(error.contains("row 3") && error.contains("label of a total"), "{error}");
    }
}

#[test]
fn a_near_match_is_never_replaced_by_another_person() {
    let users = "Navn;Kanal\nIda Møller;A\nIda Kjær;A\nWorker 17;A";
    let snapshot = apply_roster(&create_port(), users.as_bytes(), CREATE).unwrap();
    let preview_rows = |rows: &str, options| {
        let roster = Roster::parse(format!("Navn;Kanal\n{rows}").as_bytes(), None).unwrap();
        roster.plan_change(&snapshot, options, |_| Ok(())).preview
    };
    for (rows, expected) in [
        ("Ida Møler;B", Some("Ida Møller")),
        ("Ida Møller;B\nIda Møler;B", None),
        ("Ida Møller;B\nIda Møller;A", None),
    ] {
        assert_eq!(preview_rows(rows, MATCH).issues[0].suggestion.as_deref(), expected, "{rows}");
    }
    let changes = preview_rows("Ida Møler;B\nIda Holm;B\nWorker 18;B", CREATE).changes;
    let hints = Vec::from_iter(changes.iter().map(|change| change.similar_user.as_deref()));
    assert_eq!(hints, [Some("Ida Møller"), None, None]);
}
