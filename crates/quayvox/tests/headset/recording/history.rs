//! Recordings and explanations of times that the audit log dates wrongly, or not at all.

use std::time::Duration;

use quayvox_routing::Role;

use super::*;

#[track_caller]
fn assert_exported_tone(cluster: &DevCluster, channel: &str, interval: &Range<i64>) {
    expect_success(run_export(cluster, channel, interval));
    assert!(count_tone_frames(&read_wav(cluster.get_path("mix.wav")), 400) > 10);
}

#[test]
fn a_restore_hides_no_recording_of_a_channel_that_its_backup_lacks() {
    let (cluster, []) = start_recorded_crew(1, []);
    let backup = cluster.get_path("backup");
    run_ctl(&cluster, &format!("backup --output {}", backup.display()));
    run_ctl(&cluster, "channel add yard --recorded");
    let interval = record_tone(&cluster, "yard", &cluster.add_member("anna", "yard"));
    for line in [&format!("restore {} --confirm", backup.display()), "channel add yard"] {
        run_ctl(&cluster, line);
        assert_exported_tone(&cluster, "yard", &interval);
    }
}

#[test]
fn changes_that_are_recovered_without_their_times_hide_no_recording() {
    let (mut cluster, [anna]) = start_recorded_crew(1, ["anna"]);
    let backup = cluster.get_path("backup");
    run_ctl(&cluster, &format!("backup --output {}", backup.display()));
    let interval = record_tone(&cluster, "crew", &anna);
    // `--wait` would wait for a headset that has just stopped.
    let _headset = HeadsetProcess::start(&anna, "none", "--no-cues");
    run_ctl(&cluster, "channel update crew --recorded false --wait");
    run_ctl(&cluster, "channel remove crew --wait");
    let names = cluster.list_node_names(Role::Control);
    names.iter().for_each(|name| cluster.kill_node(name));
    for name in &names {
        let path = cluster.get_path(&format!("nodes/{name}/node.toml"));
        std::fs::remove_dir_all(NodeConfig::load(&path).unwrap().data_dir).unwrap();
        let mut command = create_command(&["control", "--config"]);
        expect_success(command.arg(path).arg("--restore-disk").arg(&backup).output().unwrap());
        cluster.restart_node(name);
    }
    wait_until("the group has recovered", || cluster.run_ctl(&["user", "list"]).status.success());
    assert_exported_tone(&cluster, "crew", &interval);
    assert!(
        fetch_timeline(&cluster, "crew", &interval).warnings.concat().contains("may lack changes")
    );
}

#[test]
fn a_mute_explains_nothing_before_the_relays_have_applied_it() {
    let (cluster, [anna, _]) = start_recorded_crew(1, ["anna", "ben"]);
    record_tone(&cluster, "crew", &anna);
    let relays = cluster.list_node_names(Role::Relay);
    relays.iter().for_each(|name| cluster.signal_node(name, libc::SIGSTOP));
    run_ctl(&cluster, "mute anna");
    let line = format!("explain anna ben --at {}", format_time(get_unix_ms()));
    std::thread::sleep(Duration::from_secs(2));
    relays.iter().for_each(|name| cluster.signal_node(name, libc::SIGCONT));
    wait_until("the earlier version explains that time", || {
        let explanation = run_ctl(&cluster, &line);
        explanation["routed"] == true
            && explanation["reasons"].to_string().contains("had not reached")
    });
}

#[test]
fn an_unrecorded_channel_exports_no_audio_that_was_stored_for_its_patch() {
    let (cluster, []) = start_recorded_crew(1, []);
    run_ctl(&cluster, "channel add yard");
    run_ctl(&cluster, "patch add crew yard --wait");
    let interval = record_tone(&cluster, "crew", &cluster.add_member("anna", "yard"));
    let (selection, path) = (format_selection("yard", &interval), cluster.get_path("yard.zip"));
    run_ctl(&cluster, &format!("recording export {selection} --output {}", path.display()));
    assert!(!String::from_utf8_lossy(&std::fs::read(path).unwrap()).contains("mix.wav"));
}

#[test]
fn a_receipt_is_found_after_both_users_have_left_its_channel() {
    let (cluster, [anna, ben]) = start_recorded_crew(1, ["anna", "ben"]);
    run_ctl(&cluster, "channel add yard --safety-critical");
    let listener = HeadsetProcess::start(&ben, "none", "--no-cues");
    let mut talker = HeadsetProcess::start_with_tone(&anna, 400, "");
    send_burst(&mut talker, || listener.wait_for_tone(400, 1.0));
    for user in ["anna", "ben"] {
        run_ctl(&cluster, &format!("move {user} --from crew --to yard --wait"));
    }
    wait_for_explanation(&cluster, "anna ben", get_unix_ms(), "In crew, ben's headset played");
}

#[test]
fn a_channel_is_followed_to_before_it_got_a_name_that_it_no_longer_has() {
    let (cluster, [anna]) = start_recorded_crew(1, ["anna"]);
    let start_ms = record_tone(&cluster, "crew", &anna).start;
    run_ctl(&cluster, "channel update crew --name crane");
    let interval = start_ms..get_unix_ms();
    run_ctl(&cluster, "channel update crane --name yard");
    assert_exported_tone(&cluster, "crane", &interval);
}

#[test]
fn a_channel_is_followed_through_a_restore_that_reverts_its_name() {
    let (cluster, [anna]) = start_recorded_crew(1, ["anna"]);
    let backup = cluster.get_path("backup");
    run_ctl(&cluster, &format!("backup --output {}", backup.display()));
    run_ctl(&cluster, "channel update crew --name quay");
    let interval = record_tone(&cluster, "quay", &anna);
    for _ in 0..2 {
        run_ctl(&cluster, &format!("restore {} --confirm", backup.display()));
        assert_exported_tone(&cluster, "crew", &(interval.start..get_unix_ms()));
        assert_exported_tone(&cluster, "crew", &interval);
    }
}

#[test]
fn a_channel_is_followed_through_renames_and_an_undone_removal() {
    let (cluster, [anna]) = start_recorded_crew(1, ["anna"]);
    let earlier = record_tone(&cluster, "crew", &anna);
    run_ctl(&cluster, "channel update crew --name quay");
    let version = &run_ctl(&cluster, "channel remove quay")["version"];
    run_ctl(&cluster, &format!("undo {version}"));
    run_ctl(&cluster, "channel update quay --name yard");
    assert_exported_tone(&cluster, "yard", &earlier);
    let later = record_tone(&cluster, "yard", &anna);
    for name in ["crew", "quay", "yard"] {
        let events = fetch_timeline(&cluster, name, &(earlier.start..later.end)).events;
        assert_eq!(events.iter().filter(|event| event.burst.is_some()).count(), 2, "{name}");
    }
}
