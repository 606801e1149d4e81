//! The names of access points, and the copying of the history between control nodes.

use std::fs;

use quayvox_routing::Role;

use crate::fixture::*;

#[test]
fn places_are_imported_atomically_and_outlast_a_restore() {
    let cluster = DevCluster::start(&[]);
    let list_names = |cluster: &DevCluster| collect_field(&cluster.run_line("place list"), "name");
    cluster.run_line("backup --output empty.backup");
    for (file_name, rows) in [
        ("berths.csv", "02005e100001,Berth 3,site-0\n02005e100002,Berth 4,SITE-0"),
        ("gate.csv", "02:00:5e:10:00:02,Gate,site-0"),
        ("wrong.csv", "02005e100001,Yard,site-0\n02005e100009,Yard,South"),
    ] {
        fs::write(cluster.get_path(file_name), format!("BSSID,Name,Site\n{rows}\n")).unwrap();
    }
    cluster.run_lines(&["place import berths.csv", "place import gate.csv"]);
    cluster.expect_failure("place import wrong.csv", 1, "row 3: the site must be");
    assert_eq!(list_names(&cluster), ["Berth 3", "Gate"]);

    cluster.run_lines(&["backup --output named.backup", "restore empty.backup --confirm"]);
    assert_eq!(list_names(&cluster), ["Berth 3", "Gate"]);
    assert_eq!(cluster.run_line("place import gate.csv --replace")["total_count"], 1);
    assert_eq!(cluster.run_line("place list")[0]["bssid"], "02:00:5e:10:00:02");

    let other = DevCluster::start(&[]);
    fs::copy(cluster.get_path("named.backup"), other.get_path("named.backup")).unwrap();
    other.run_line("restore named.backup --confirm");
    assert_eq!(list_names(&other), ["Berth 3", "Gate"]);
}

#[test]
fn a_control_node_gets_the_hours_that_only_another_has() {
    let mut cluster = DevCluster::start(&[]);
    let names = cluster.list_node_names(Role::Control);
    let directories =
        Vec::from_iter(names.iter().map(|name| cluster.get_node(name).data_dir.join("history")));
    let file_name = wait_for_value("a saved hour", || {
        let mut names =
            fs::read_dir(&directories[0]).ok()?.flatten().map(|entry| entry.file_name());
        names.find_map(|name| name.into_string().ok().filter(|name| name.ends_with(".gz")))
    });
    cluster.kill_node(&names[0]);
    let (start, suffix) = file_name.split_once('.').unwrap();
    let earlier_name = format!("{}.{suffix}", start.parse::<i64>().unwrap() - 48 * 3600);
    fs::rename(directories[0].join(&file_name), directories[0].join(&earlier_name)).unwrap();
    cluster.restart_node(&names[0]);
    cluster.kill_node(&names[1]);
    cluster.restart_node(&names[1]);
    wait_until("the copy", || directories[1].join(&earlier_name).exists());

    // The last node is alone, so the report also needs no majority.
    cluster.kill_node(&names[0]);
    cluster.kill_node(&names[2]);
    let history = cluster.run_line("history");
    assert_eq!(history["gaps"].as_array().unwrap().len(), 2, "{history}");
    cluster.run_line("history --days 90 --csv sites --interval-h 1 --output sites.csv");
    let text = fs::read_to_string(cluster.get_path("sites.csv")).unwrap();
    assert!(text.matches(",site-0,site-0,").count() >= 2, "{text}");
}

#[test]
fn a_site_limit_hides_another_sites_person_and_channel_in_a_timeline() {
    let cluster = DevCluster::start(&["--sites", "2", "--recorders", "1"]);
    let now = quayvox_api::jiff::Timestamp::now();
    let [from, until] =
        [-60, 600].map(|offset_s| now + quayvox_api::jiff::SignedDuration::from_secs(offset_s));
    cluster.run_lines(&[
        "channel add Yard --site site-1",
        "user add Anna --site site-0",
        "user add Bo --site site-1",
        "join Anna Yard",
    ]);
    let token =
        get_text(&cluster.run_line("token add north --role dispatcher --site site-0")["token"]);
    let build_line = |name| {
        format!("recording timeline --user {name} --from {from} --until {until} --token {token}")
    };
    let timeline = cluster.run_line(&build_line("Anna"));
    assert_eq!(timeline["warnings"], json!(["Yard is outside your sites, and is omitted."]));
    assert_eq!(collect_field(&timeline["events"], "kind"), ["route_change"; 2]);
    cluster.expect_failure(&build_line("Bo"), 1, "is outside the sites of");
    cluster.expect_failure(&build_line("Carl"), 1, "does not exist");

    cluster.run_lines(&["user add Dora --number 7", "user remove Dora", "user add Eva --number 7"]);
    cluster.expect_failure(&build_line("7"), 1, r#""7" denotes "Dora (7)" before"#);
}
