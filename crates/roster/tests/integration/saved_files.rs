//! Files as spreadsheet programs save them: each applies as its author sees it, or not at all.

use std::io::{Cursor, Write};

use quayvox_roster::*;
use quayvox_routing::{Change, Lineage, MAX_OPERATION_COUNT, Operation, Snapshot};
use rust_xlsxwriter::{
    ConditionalFormatFormula, ExcelDateTime, Format, Formula, Workbook, Worksheet, XlsxError,
};

const USERS: [&str; 4] = ["Søren Ågård", "René Holm", "Anna Bæk", "Per Lund"];
const CREATE_ALL: PlanOptions = PlanOptions { create_users: true, create_channels: true };

fn create_port() -> Snapshot {
    let channels = ["Sjak 2", "Kran 7", "07", "7", "Gammel", "Fælles"].map(Operation::add_channel);
    let members = USERS
        .map(|user| [Operation::add_user(user), Operation::join_channel(user, "Gammel", false)]);
    let sites = ["site-0", "site-1"].map(Operation::add_site);
    let change = sites.into_iter().chain(channels).chain(members.concat()).collect();
    Snapshot::new(Lineage(1)).apply_change(&change).unwrap().snapshot
}

fn read_fixture(file_name: &str) -> Vec<u8> {
    std::fs::read(format!("{}/tests/fixtures/{file_name}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

fn plan_file(snapshot: &Snapshot, file: &[u8]) -> Plan {
    Roster::parse(file, None).unwrap().plan_change(snapshot, CREATE_ALL, |_| Ok(()))
}

/// Returns each user's channels.
fn apply_file(file: &[u8]) -> Vec<String> {
    let operations = plan_file(&create_port(), file).into_operations().unwrap();
    let snapshot = create_port().apply_change(&Change { operations }).unwrap().snapshot;
    let lists = snapshot.users.values().map(|user| {
        Vec::from_iter(snapshot.iter_user_channels(user).map(|channel| &*channel.name)).join(",")
    });
    lists.collect()
}

/// `write_cell` fills B2, the channel of the only user.
fn create_workbook(
    write_cell: impl FnOnce(&mut Worksheet) -> Result<&mut Worksheet, XlsxError>,
) -> Vec<u8> {
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet().write_row(0, 0, ["Navn", "Kanal", "Lytter"]).unwrap();
    write_cell(sheet.write(1, 0, USERS[0]).unwrap()).unwrap();
    workbook.save_to_buffer().unwrap()
}

fn hide_zeros(workbook: &[u8]) -> Vec<u8> {
    replace_xml(workbook, "<sheetView ", r#"<sheetView showZeros="0" "#)
}

fn replace_xml(workbook: &[u8], old_text: &str, new_text: &str) -> Vec<u8> {
    let mut archive = zip::ZipArchive::new(Cursor::new(workbook)).unwrap();
    let mut writer = zip::ZipWriter::new(Cursor::new(Vec::new()));
    for index in 0..archive.len() {
        let entry = archive.by_index(index).unwrap();
        let options = zip::write::SimpleFileOptions::default();
        writer.start_file_from_path(entry.enclosed_name().unwrap(), options).unwrap();
        let xml = std::io::read_to_string(entry).unwrap();
        writer.write_all(xml.replace(old_text, new_text).as_bytes()).unwrap();
    }
    writer.finish().unwrap().into_inner()
}

#[test]
fn saved_files_apply_as_shown() {
    for (file_name, first_channel) in [
        ("merged-cells.xlsx", "Sjak 2"),
        ("hidden-column.xlsx", "Sjak 2"),
        ("number-format.xlsx", "07"),
        ("danish.xlsx", "07"),
        ("danish.csv", "07"),
    ] {
        let expected =
            [first_channel, first_channel, "Kran 7", "Kran 7"].map(|name| format!("{name},Fælles"));
        assert_eq!(apply_file(&read_fixture(file_name)), expected, "{file_name}");
    }
}

#[test]
fn cell_and_header_formatting_does_not_alter_the_result() {
    let (plain, colored) = (Format::new(), Format::new().set_num_format("[Red][$-406]00"));
    let mut merged_names = Workbook::new();
    let sheet = merged_names.add_worksheet();
    for (row, [name, channel]) in (0..).zip([["Navn", "Kanal"], [USERS[0], "07"]]) {
        sheet.merge_range(row, 0, row, 1, name, &plain).unwrap().write(row, 2, channel).unwrap();
    }
    let files = [
        merged_names.save_to_buffer().unwrap(),
        create_workbook(|sheet| sheet.write_with_format(1, 1, 7, &colored)),
        create_workbook(|sheet| {
            sheet.write_row(1, 1, ["07", "Fælles"])?.set_column_width_pixels(2, 1)
        }),
        hide_zeros(&create_workbook(|sheet| sheet.write(1, 1, "07")?.write(1, 2, 0))),
        format!("Navn;Kanal\n{};=\"07\"\nUser 1;Channel 2", USERS[0]).into(),
    ];
    for (index, file) in files.iter().enumerate() {
        assert_eq!(apply_file(file)[0], "07", "file {index}");
    }
}

#[test]
fn preview_reports_hidden_rows_and_columns() {
    let counts = ["filtered-rows.xlsx", "hidden-column.xlsx"].map(|file_name| {
        let preview = plan_file(&create_port(), &read_fixture(file_name)).preview;
        (preview.row_count, preview.hidden_row_count, preview.hidden_columns.len())
    });
    assert_eq!(counts, [(4, 2, 0), (4, 0, 1)]);
}

#[test]
fn unreadable_input_is_refused_with_its_row_and_cause() {
    let (plain, struck) = (Format::new(), Format::new().set_font_strikethrough());
    let date = ExcelDateTime::from_ymd(2027, 2, 1).unwrap();
    let date_format = Format::new().set_num_format("d-m");
    let create_csv = |rows: &str| format!("Navn;Kanal;Note\n{rows}\n").into_bytes();
    for (file, expected_text) in [
        (read_fixture("unclosed-quote.csv"), "row 2: a quotation mark"),
        (create_csv("Per;7;\"40 fod\nAnna;7;\nBo;7;20\""), "row 2: a quotation mark"),
        (b"Navn;Kanal\nPer Lund;\"Kran".into(), "row 2: a quotation mark"),
        (create_csv("Per Lund;7\nNavn;Note;Kanal\nAnna Bæk;07;7"), "row 3 is a second header"),
        (create_csv("Per Lund;#NV;"), "is a formula error"),
        (
            create_workbook(|sheet| {
                sheet.write_rich_string(1, 1, &[(&struck, "Kran "), (&plain, "7")])
            }),
            "B2 (\"Kran 7\") is struck through",
        ),
        (read_fixture("plain.xls"), "(XLS)"),
        (read_fixture("danish.ods"), "(ODS)"),
        (b"Navn;Sjak\nPer Lund;7".into(), "no channel column"),
        (b"Navn;Terminal;Sjak\nPer Lund;;7".into(), "no channel column"),
        (create_workbook(|sheet| sheet.set_column_range_hidden(1, 2)), "no channel column"),
        (create_csv("Per Lund;#N/A;"), "B2 (\"#N/A\") is a formula error"),
        (create_csv("#VÆRDI!;7;"), "A2 (\"#VÆRDI!\") is a formula error"),
        (
            create_workbook(|sheet| sheet.write(1, 1, Formula::new("NA()").set_result("#N/A"))),
            "B2 (\"#N/A\") is a formula error",
        ),
        (
            create_workbook(|sheet| sheet.set_formula_result_default("").write_formula(1, 1, "C9")),
            "no stored result",
        ),
        (create_workbook(|sheet| sheet.write_with_format(1, 1, &date, &date_format)), "as text"),
        (create_workbook(|sheet| sheet.write(1, 1, 7.5)), "as text"),
        (create_workbook(|sheet| sheet.write_with_format(1, 1, "7", &struck)), "struck through"),
        (
            create_workbook(|sheet| sheet.merge_range(1, 1, 1, 2, "7", &plain)),
            "C2 (\"7\") is merged",
        ),
    ] {
        let message = Roster::parse(&file, None).expect_err(expected_text).to_string();
        assert!(message.contains(expected_text), "expected {expected_text:?} in {message:?}");
    }
}

#[test]
fn export_of_stored_names_that_differ_only_in_spacing_imports_unchanged() {
    let change = Change::from_iter(["Per  Lund", "Per\u{a0}Lund"].map(Operation::add_user));
    let snapshot = create_port().apply_change(&change).unwrap().snapshot;
    for format in [ExportFormat::Csv, ExportFormat::Xlsx] {
        let plan = plan_file(&snapshot, &export_roster(&snapshot, format).unwrap());
        assert_eq!(plan.into_operations().unwrap(), []);
    }
}

#[test]
fn csv_export_escapes_names_that_a_spreadsheet_would_rewrite() {
    let change = Change::from_iter(["07", "1-2", "7"].map(Operation::add_user));
    let snapshot = create_port().apply_change(&change).unwrap().snapshot;
    let file = export_roster(&snapshot, ExportFormat::Csv).unwrap();
    assert!(String::from_utf8_lossy(&file).contains("\n'07;;;\r\n'1-2;;;\r\n7;;;"));
    assert_eq!(plan_file(&snapshot, &file).into_operations().unwrap(), []);
}

#[test]
fn planning_stops_at_the_operation_limit() {
    let channels = String::from_iter((0..19).map(|index| format!(";c{index}")));
    let rows = String::from_iter((0..26_000).map(|index| format!("u{index}{channels}\n")));
    let file = format!("Navn{}\n{rows}", ";Kanal".repeat(19));
    let preview = plan_file(&create_port(), file.as_bytes()).preview;
    assert_eq!((preview.issue_count, preview.issues[0].row), (1, MAX_OPERATION_COUNT / 20 + 1));
    assert!(preview.issues[0].message.contains("limit of 500000"));
}

#[track_caller]
fn assert_refused(file: &[u8], expected_text: &str) {
    let message = Roster::parse(file, None).map(drop).expect_err(expected_text).to_string();
    assert!(message.contains(expected_text), "expected {expected_text:?} in {message:?}");
}

fn append_to_sheet(workbook: &[u8], xml: &str) -> Vec<u8> {
    replace_xml(workbook, "</sheetData>", &format!("</sheetData>{xml}"))
}

#[test]
fn a_second_table_is_refused_in_either_order_and_titles_are_not() {
    for first_table in
        ["Navn;Kanal\nBo;7", "Lønnr.;Kanal\n12;7", "Name;Site\nBo", "Navn;Sjak\nBo;7"]
    {
        let file = format!("{first_table}\nNavn;Kanal;Lytter\nPer Lund;7;07");
        assert_refused(file.as_bytes(), "row 3 is a second header");
    }
    assert_refused(b"Navn;Kanal\nBo;7\nName;Listen\nPer Lund;7", "row 3 is a second header");
    for title in ["Navn\nMette", "Navn:;Mette\nDato:;12.3.", "Navn;Kanal"] {
        let file = format!("{title}\nNavn;Kanal;Lytter\n{};7", USERS[0]);
        assert_eq!(apply_file(file.as_bytes())[0], "7");
    }
}

#[test]
fn a_date_is_not_an_employee_number() {
    let date = ExcelDateTime::from_ymd(2027, 3, 12).unwrap();
    let format = Format::new().set_num_format("dd-mm");
    let file = create_workbook(|sheet| {
        sheet.write(0, 3, "Lønnr.")?.write_with_format(1, 3, &date, &format)
    });
    assert_refused(&file, "cell D2");
}

#[test]
fn a_cell_that_a_rule_may_strike_through_is_refused() {
    let create_file = |formula: &str, status: &str, format: Format| {
        create_workbook(|sheet| {
            let rule = ConditionalFormatFormula::new().set_rule(formula).set_format(format);
            sheet.write(0, 3, "Status")?.write(1, 1, "7")?;
            sheet.write_row(2, 0, [USERS[1], "7", "", status])?;
            sheet.add_conditional_format(1, 0, 99, 1, &rule)
        })
    };
    let struck = Format::new().set_font_strikethrough();
    for (formula, status, expected_text) in [
        (r#"$D2="Syg""#, "SYG", "A3 (\"René Holm\") is struck through"),
        (r#"$D2<>"""#, " ", "A3 (\"René Holm\") is struck through"),
        (r#"C2="Syg""#, "Syg", "B3 (\"7\") is struck through"),
        (r#"$D$3="Syg""#, "Syg", "A2 (\"Søren Ågård\") is struck through"),
        (r#"LEN($D2)>0"#, "", "A2 (\"Søren Ågård\") has a conditional format"),
    ] {
        assert_refused(&create_file(formula, status, struck.clone()), expected_text);
    }
    assert_eq!(apply_file(&create_file(r#"$D2="Syg""#, "Rask", struck))[1], "7");
    let bold = create_file(r#"LEN($D2)>0"#, "Syg", Format::new().set_bold());
    assert_eq!(apply_file(&bold)[1], "7");
    let extension = r#"<extLst><ext><x14:conditionalFormatting><x14:cfRule type="expression">
        <xm:f>Status!$A2="Syg"</xm:f><x14:dxf><font><strike/></font></x14:dxf></x14:cfRule>
        <xm:sqref>B3</xm:sqref></x14:conditionalFormatting></ext></extLst>"#;
    assert_refused(&append_to_sheet(&bold, extension), "B3 (\"7\") has a conditional format");
}

#[test]
fn drop_down_lists_merged_rows_and_empty_rows_are_accepted() {
    let workbook = create_workbook(|sheet| sheet.write(1, 1, "7"));
    let drop_down =
        "<extLst><ext><x14:formula1><xm:f>Lister!A1:A2</xm:f></x14:formula1></ext></extLst>";
    for file in [
        append_to_sheet(&workbook, drop_down),
        append_to_sheet(&workbook, r#"<mergeCells><mergeCell ref="3:3"/></mergeCells>"#),
        format!("Navn;Kanal;;\n{};7;;\n{}", USERS[0], ";;;\n".repeat(1_048_574)).into(),
    ] {
        assert_eq!(apply_file(&file)[0], "7");
    }
}

#[test]
fn a_style_table_that_multiplies_a_long_font_name_is_refused() {
    let workbook = create_workbook(|sheet| sheet.write(1, 1, "7"));
    let styles = format!("{}</cellXfs>", r#"<xf fontId="0"/>"#.repeat(1000));
    let workbook = replace_xml(&workbook, "</cellXfs>", &styles);
    let name = format!(r#"<name val="{}"#, "A".repeat(100_000));
    assert_refused(&replace_xml(&workbook, r#"<name val=""#, &name), "at most");
}

#[test]
fn a_merged_range_that_multiplies_a_cell_is_refused() {
    for (text, range) in [("N".into(), "D2:W190000"), ("N".repeat(190), "D2:W30000")] {
        let workbook = create_workbook(|sheet| sheet.write(0, 3, "Note")?.write(1, 3, text));
        let xml = format!(r#"<mergeCells><mergeCell ref="{range}"/></mergeCells>"#);
        assert_refused(&append_to_sheet(&workbook, &xml), "at most");
    }
}

#[test]
fn export_of_a_row_that_resembles_a_header_imports_unchanged() {
    for (user, channel) in
        [("Name", "Name"), ("User", "Kanal"), ("'Name", "Channel 1"), ("Kanal", "Navn")]
    {
        let join = Operation::join_channel(user, channel, false);
        let operations = vec![Operation::add_user(user), Operation::add_channel(channel), join];
        let snapshot = create_port().apply_change(&Change { operations }).unwrap().snapshot;
        for format in [ExportFormat::Csv, ExportFormat::Xlsx] {
            let plan = plan_file(&snapshot, &export_roster(&snapshot, format).unwrap());
            assert_eq!(plan.preview.row_count, snapshot.users.len());
            assert_eq!(plan.into_operations().unwrap(), []);
        }
    }
}

#[test]
fn export_of_names_that_resemble_errors_or_headers_imports_unchanged() {
    let (name, site) = ("User".into(), Some("Terminal".into()));
    let user = quayvox_routing::operation::AddUser { name, site, ..Default::default() };
    let mut operations = Vec::from(["#KRAN/2", "Err:502"].map(Operation::add_user));
    operations.extend([Operation::add_site("Terminal"), user.into()]);
    let snapshot = create_port().apply_change(&Change { operations }).unwrap().snapshot;
    for format in [ExportFormat::Csv, ExportFormat::Xlsx] {
        let plan = plan_file(&snapshot, &export_roster(&snapshot, format).unwrap());
        assert_eq!(plan.into_operations().unwrap(), []);
    }
}
