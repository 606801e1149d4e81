//! HR exports against real snapshots.

use std::collections::{BTreeMap, HashSet};

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use quayvox_roster::*;
use quayvox_routing::{Change, Lineage, Operation, Snapshot, User, UserId, UserKind, fold_number};

const HEADER: &str = "Employee ID;Name;Terminal;Badge;Status\n";

#[derive(Clone)]
struct Port {
    snapshot: Snapshot,
    badges: BTreeMap<UserId, String>,
    online_names: Vec<&'static str>,
    lift_names: Vec<&'static str>,
}

impl SyncContext for Port {
    fn authorize_operation(&self, _: &Operation) -> Result<(), String> {
        Ok(())
    }

    fn find_badge_owner(&self, badge: &str) -> Result<Option<UserId>, String> {
        let mut badges = self.badges.iter();
        Ok(badges.find(|(_, own)| **own == fold_number(badge)).map(|(id, _)| *id))
    }

    fn has_badge(&self, user: &User) -> bool {
        self.badges.contains_key(&user.id)
    }

    fn may_be_online(&self, user: &User) -> bool {
        self.online_names.contains(&&*user.name)
    }

    fn collect_held_back_users(&self, _: &[Operation]) -> HashSet<UserId> {
        self.lift_names.iter().map(|name| self.snapshot.find_user(name).unwrap().id).collect()
    }
}

impl Port {
    /// Visitor has no number.
    fn new(rows: &str) -> Self {
        let mut operations = Vec::from(["North", "Østhavn"].map(Operation::add_site));
        operations.push(Operation::add_user("Visitor"));
        let snapshot =
            Snapshot::new(Lineage(1)).apply_change(&Change { operations }).unwrap().snapshot;
        let (badges, online_names, lift_names) = Default::default();
        let mut port = Self { snapshot, badges, online_names, lift_names };
        port.sync_rows(rows);
        port
    }

    fn plan_file(&self, file: impl AsRef<[u8]>) -> SyncPlan {
        let list = StaffList::parse(file.as_ref(), None).unwrap();
        let statuses = StatusValues { active: vec!["On call".into()], leaver: vec!["X9".into()] };
        list.plan_sync(SyncPlanner::new(&self.snapshot, self), &statuses, |_| true)
    }

    /// Fails as the control node does if a badge is assigned while someone has it.
    fn sync_rows(&mut self, rows: &str) -> SyncPreview {
        let plan = self.plan_file(format!("{HEADER}{rows}\n"));
        plan.preview.check_issues().unwrap();
        if plan.applied.is_some() {
            self.snapshot = self.snapshot.apply_change(&plan.change).unwrap().snapshot;
        }
        self.badges.retain(|id, _| self.snapshot.users.contains_key(id));
        let assignments = plan
            .change
            .operations
            .iter()
            .filter(|operation| matches!(operation, Operation::ChangeBadge(_)));
        for (assignment, badge) in assignments.zip(plan.badges) {
            let id = self.snapshot.find_user(assignment.get_user_name().unwrap()).unwrap().id;
            self.badges.remove(&id);
            if !badge.is_empty() {
                assert_eq!(self.find_badge_owner(&badge), Ok(None));
                self.badges.insert(id, fold_number(&badge));
            }
        }
        plan.preview
    }

    /// Returns `number;name;site;badge` for each person who has a number, in sorted order.
    fn list_people(&self) -> Vec<String> {
        let people = self.snapshot.iter_users(UserKind::Person).filter_map(|user| {
            let site = user.site.map_or("", |id| &self.snapshot.topology.sites[&id].name);
            let badge = self.badges.get(&user.id).map_or("", String::as_str);
            Some(format!("{};{};{site};{badge}", user.number.as_ref()?, user.get_plain_name()))
        });
        let mut people = Vec::from_iter(people);
        people.sort();
        people
    }

    fn list_issues(&self, rows: &str) -> Vec<String> {
        let plan = self.plan_file(format!("{HEADER}{rows}\n"));
        assert!(plan.applied.is_none());
        plan.preview
            .issues
            .iter()
            .map(|issue| format!("{}: {}", issue.row, issue.message))
            .collect()
    }
}

#[test]
fn one_change_adds_renames_moves_and_removes_people_and_passes_badges_on() {
    let mut port = Port::new("1;Anna Bæk;North;a1\n2;Bo;North;b2\n3;Cai;North;c3\n4;Dan;North;d4");
    let anna = port.snapshot.find_user("Anna Bæk").unwrap().id;
    let rows = "001;Anna Holm;østhavn;B2;Active\n2;Bo;;A1;On leave\n3;Cai;North;c3;Terminated\n5;Eva;North;d4;\n6;Visitor;;-;";
    let preview = port.sync_rows(rows);
    assert_eq!(
        preview.summarize_changes(),
        "1 new, 1 numbered, 1 renamed, 1 moved, 2 with a badge change, 2 removed"
    );
    let expected = ["1;Anna Holm;Østhavn;b2", "2;Bo;North;a1", "5;Eva;North;d4", "6;Visitor;;"];
    assert_eq!(port.list_people(), expected);
    assert_eq!(port.snapshot.find_user("Anna Holm").unwrap().id, anna);
    assert_eq!(port.sync_rows(rows).changes, []);
}

#[test]
fn each_way_of_saving_an_export_gives_the_same_change() {
    let port = Port::new("");
    let expected =
        port.plan_file(format!("{HEADER}1042;Søren Ågård;Østhavn;123456789012;Active\n"));
    let mut workbook = rust_xlsxwriter::Workbook::new();
    let sheet = workbook.add_worksheet();
    sheet.write_row(0, 0, ["Employee ID", "Name", "Terminal", "Badge", "Active"]).unwrap();
    sheet.write_row(1, 1, ["Søren Ågård", "Østhavn"]).unwrap();
    sheet
        .write(1, 0, 1042)
        .unwrap()
        .write(1, 3, 123456789012.0)
        .unwrap()
        .write(1, 4, true)
        .unwrap();
    let danish = "Personale;;\r\n\r\nEFTERNAVN;Fornavn;Medarbejdernr.;Sted;Kortnr.;Status;Brugernavn\r\n Ågård ;Søren;1.042;østhavn;123456789012;Ansat;soa\r\nHolm;Ib;7;Lukket;;Fratrådt;ih\r\n";
    for file in [
        workbook.save_to_buffer().unwrap(),
        danish.chars().map(|character| character as u8).collect(),
        format!("\u{feff}{}", danish.replace(';', "\t")).into(),
        "Employee #,First name,Last name,Site,Badge\n1042,Søren,Ågård,Østhavn,=\"123456789012\""
            .into(),
    ] {
        let plan = port.plan_file(&file);
        assert_eq!((&plan.change, &plan.badges), (&expected.change, &expected.badges));
    }
}

#[test]
fn a_damaged_export_is_an_error_that_names_the_row() {
    for (file, expected) in [
        (format!("{HEADER}1;Anna;North;1,23457E+11;\n"), "row 2: cell D2"),
        (format!("{HEADER}1;Anna;North;a1;\n2;Bo;North;b"), "row 3 has fewer cells"),
        ("Name;Badge\nAnna;a1\n".into(), "row 1: the header has no employee number column"),
        (String::new(), "no header row was found; a staff list"),
    ] {
        let error = StaffList::parse(file.as_bytes(), None).err().unwrap().to_string();
        assert!(error.starts_with(expected), "{error}");
    }
}

#[test]
fn each_invalid_row_is_an_issue_and_its_person_is_no_leaver() {
    let port = Port::new("1;Anna;North;a1\n2;Bo;North;b2");
    let rows =
        "1;Anna;Nort;;\n2;Bo;;;Suspended\n3;Cai;;c3;\n4;Dan;;0C3;\n3;Eva;;;\nTotal;5;;;\n9;;;;";
    let expected = [
        "2: site \"Nort\" does not exist",
        "3: status \"Suspended\" is unknown",
        "5: the badge is already in row 4",
        "6: number \"3\" is already in row 4",
        "7: the row has no employee number",
        "8: no user has the row's number",
    ];
    let issues = port.list_issues(rows);
    assert_eq!(issues.len(), expected.len(), "{issues:?}");
    for (issue, expected) in issues.iter().zip(expected) {
        assert!(issue.starts_with(expected), "{issue}");
    }
    let preview = port.plan_file(format!("{HEADER}{rows}\n")).preview;
    assert_eq!(preview.confirmation_reasons, [""; 0]);
    let issues = port.list_issues("1;Visitor;;;\n2;Bo;;;");
    assert!(issues[0].starts_with("2: user \"Visitor\" already exists"), "{issues:?}");
    let issues = port.list_issues("1;Anna;;;\n2;Bo (guest);;;");
    assert!(issues[0].starts_with("3: \"Bo (guest)\" ends with"), "{issues:?}");
    let issues = port.list_issues("7;Visitor;;;\n8;Visitor;;;");
    assert!(issues[0].starts_with("3: row 2 has the same name"), "{issues:?}");
}

#[test]
fn someone_who_was_hired_again_or_has_two_positions_stays() {
    let mut port = Port::new("1;Anna;North;a1\n2;Bo;North;b2");
    port.sync_rows("1;Anna;North;a1;On call\n1;Anna;Østhavn;a0;X9\n2;Bo;North;b2;\n2;Bo;North;b2;");
    assert_eq!(port.list_people(), ["1;Anna;North;a1", "2;Bo;North;b2"]);
}

#[test]
fn a_reused_number_is_a_new_person_once_its_owner_can_be_removed() {
    let mut port = Port::new("1;Anna Bæk;North;a1");
    let anna = port.snapshot.find_user("Anna Bæk").unwrap().id;
    let rows = "1;Anna Bæk;North;a1;Terminated\n1;Carl Dam;North;;Active";
    port.lift_names = vec!["Anna Bæk"];
    assert_eq!(
        port.sync_rows(rows).warnings,
        ["row 3: \"Carl Dam\" is added once \"Anna Bæk\" is removed"]
    );
    port.lift_names.clear();
    assert_eq!(port.sync_rows(rows).summarize_changes(), "1 new, 1 removed");
    assert_eq!(port.list_people(), ["1;Carl Dam;North;"]);
    assert!(!port.snapshot.users.contains_key(&anna));
    assert_eq!(port.sync_rows(rows).changes, []);
}

#[test]
fn a_name_alone_removes_nobody_and_half_a_name_renames_nobody() {
    let port = Port::new("1;Anna Bæk;North;a1");
    let file = "Employee ID;First name;Last name;Status\n1;Anna;;\n2;;Visitor;Terminated\n";
    let SyncPreview { changes, warnings, .. } = port.plan_file(file).preview;
    assert_eq!(changes, []);
    assert!(warnings[0].starts_with("row 3: \"Visitor\" has this leaver's name"), "{warnings:?}");
}

#[test]
fn removing_over_one_percent_or_anyone_online_needs_confirmation() {
    let build_rows = |count: usize, prefix: &str| {
        String::from_iter((1..=count).map(|number| format!("{number};{prefix}{number};;;\n")))
    };
    let mut port = Port::new(&build_rows(199, "P"));
    let list_reasons =
        |port: &Port, rows: String| port.clone().sync_rows(&rows).confirmation_reasons;
    assert_eq!(list_reasons(&port, build_rows(197, "P")), [""; 0]);
    assert_eq!(
        list_reasons(&port, build_rows(196, "P")),
        ["the file removes 3 of 200 people, which is over 1%"]
    );
    assert!(list_reasons(&port, build_rows(199, "Q"))[0].contains("may be misaligned"));
    port.online_names = vec!["P1", "P199"];
    assert_eq!(list_reasons(&port, build_rows(198, "P")), ["these leavers are online: P199"]);
}

#[test]
fn a_held_back_leaver_keeps_the_badge_until_a_later_sync() {
    let mut port = Port::new("1;Anna;North;a1\n2;Bo;North;b2");
    port.lift_names = vec!["Anna"];
    assert_eq!(
        port.sync_rows("3;Cai;North;a1;").summarize_changes(),
        "1 new, 1 removed, 1 held back"
    );
    assert_eq!(port.list_people(), ["1;Anna;North;a1", "3;Cai;North;"]);
    port.lift_names.clear();
    port.sync_rows("3;Cai;North;a1;");
    assert_eq!(port.list_people(), ["3;Cai;North;a1"]);
}

/// Few names and badges, so that people share names, and exchange both.
fn generate_rows() -> impl Strategy<Value = Vec<String>> {
    let people =
        proptest::collection::btree_map(1..9_u8, ("(Jan|Ib|Åse) Berg", "North|Østhavn"), 0..8);
    (people, Just(Vec::from_iter(1..9)).prop_shuffle()).prop_map(|(people, badges)| {
        let rows = people.into_iter().zip(badges);
        rows.map(|((number, (name, site)), badge)| format!("{number};{name};{site};b{badge}"))
            .collect()
    })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn the_people_equal_each_export_after_its_sync(exports in proptest::collection::vec(generate_rows(), 4)) {
        let mut port = Port::new("");
        for rows in exports {
            port.sync_rows(&rows.join("\n"));
            prop_assert_eq!(&port.list_people(), &rows);
            prop_assert_eq!(port.sync_rows(&rows.join("\n")).changes, []);
            prop_assert!(port.snapshot.find_user("Visitor").is_some());
        }
    }

    #[test]
    fn any_text_gives_a_plan_or_an_error(rows in "[0-9a-cE;,.+\"'\n -]{0,80}") {
        let port = Port::new("1;Anna;North;a1");
        let file = format!("{HEADER}{rows}");
        if StaffList::parse(file.as_bytes(), None).is_ok() {
            let plan = port.plan_file(file);
            prop_assert_eq!(plan.applied.is_some(), plan.preview.issue_count == 0 && !plan.preview.changes.is_empty());
        }
    }
}
