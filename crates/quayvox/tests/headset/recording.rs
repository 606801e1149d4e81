//! Recordings and receipts, through faults. Audio is judged from the exported samples.

mod backfill;
mod clocks;
mod history;

use std::ops::Range;
use std::path::PathBuf;
use std::process::Output;

use quayvox_api::jiff::Timestamp;
use quayvox_api::types::{BurstDetails, Timeline, TimelineEventKind};
use quayvox_api::{Client, ClientConfig, Request, StreamExt};
use quayvox_node::NodeConfig;
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::fixtures::*;

/// The codec's lookahead, the fade-in and the padding of the last frame.
const EDGE_FRAME_COUNT: usize = 5;

/// Starts one site, and returns the credentials of `users`, who are in the recorded channel `crew`.
fn start_recorded_crew<const COUNT: usize>(
    recorder_count: usize,
    users: [&str; COUNT],
) -> (DevCluster, [PathBuf; COUNT]) {
    let cluster = DevCluster::start(&["--recorders", &recorder_count.to_string()]);
    run_ctl(&cluster, "channel add crew --recorded --site site-0");
    let credentials = users.map(|user| cluster.add_member(user, "crew"));
    (cluster, credentials)
}

fn format_time(unix_ms: i64) -> String {
    Timestamp::from_millisecond(unix_ms).unwrap().to_string()
}

fn format_selection(channel: &str, interval: &Range<i64>) -> String {
    format!(
        "{channel} --from {} --until {}",
        format_time(interval.start),
        format_time(interval.end)
    )
}

fn run_export(cluster: &DevCluster, arguments: &str, interval: &Range<i64>) -> Output {
    let (selection, path) = (format_selection(arguments, interval), cluster.get_path("mix.wav"));
    let line = format!("--json recording export {selection} --output {}", path.display());
    cluster.run_ctl(&Vec::from_iter(line.split(' ')))
}

/// Returns the report and the samples, once `recorder` has answered.
#[track_caller]
fn export_crew(cluster: &DevCluster, recorder: &str, interval: &Range<i64>) -> (Value, Vec<f32>) {
    let report = wait_for_value("the export succeeds", || {
        let report: Value =
            serde_json::from_slice(&run_export(cluster, "crew", interval).stdout).ok()?;
        (!report["warnings"].to_string().contains(&format!("{recorder} was not read")))
            .then_some(report)
    });
    let format = hound::WavReader::open(cluster.get_path("mix.wav")).unwrap().spec();
    assert_eq!((format.channels, format.sample_rate, format.bits_per_sample), (1, 48_000, 16));
    let samples = read_wav(cluster.get_path("mix.wav"));
    assert_eq!(samples.len() as i64, (interval.end - interval.start) * 48);
    (report, samples)
}

fn fetch_timeline(cluster: &DevCluster, channel: &str, interval: &Range<i64>) -> Timeline {
    let line = format!("--json recording timeline {}", format_selection(channel, interval));
    wait_for_value("the timeline is available", || {
        serde_json::from_slice(&cluster.run_ctl(&Vec::from_iter(line.split(' '))).stdout).ok()
    })
}

/// Returns the first burst in `interval`, once its first listener's receipt is stored.
fn wait_for_receipt(cluster: &DevCluster, channel: &str, interval: &Range<i64>) -> BurstDetails {
    wait_for_value("a receipt is stored", || {
        let mut events = fetch_timeline(cluster, channel, interval).events.into_iter();
        events
            .find_map(|event| event.burst)
            .filter(|burst| burst.listeners[0].played_frame_count.is_some())
    })
}

#[track_caller]
fn wait_for_explanation(cluster: &DevCluster, users: &str, unix_ms: i64, expected: &str) -> String {
    wait_for_value(&format!("the nearest burst's explanation has {expected:?}"), || {
        let explanation =
            run_ctl(cluster, &format!("explain {users} --at {}", format_time(unix_ms)));
        let mut reasons = explanation["reasons"].as_array()?.iter().map(Value::to_string);
        reasons
            .find(|reason| reason.contains("receipt") || reason.contains("played"))
            .filter(|reason| reason.contains(expected))
    })
}

/// Talks for as long as `during_burst` runs, and returns an interval around the burst.
fn send_burst(talker: &mut HeadsetProcess, during_burst: impl FnOnce()) -> Range<i64> {
    let start_ms = get_unix_ms();
    talker.record_audio(200);
    talker.send_command("press");
    talker.wait_for_event(json!({"event": "burst_started"}));
    during_burst();
    talker.send_command("release");
    talker.wait_for_event(json!({"event": "burst_ended"}));
    talker.record_audio(300);
    start_ms..get_unix_ms()
}

fn wait_for_stored_audio(cluster: &DevCluster, channel: &str, interval: &Range<i64>) {
    wait_until("the burst is stored", || {
        let events = fetch_timeline(cluster, channel, interval).events;
        events.iter().flat_map(|event| &event.burst).any(|burst| burst.stored_frame_count > 25)
    });
}

/// Sends a burst of 400 Hz, and returns an interval around it once it is stored.
fn record_tone(cluster: &DevCluster, channel: &str, credentials: &std::path::Path) -> Range<i64> {
    let mut talker = HeadsetProcess::start_with_tone(credentials, 400, "");
    let interval =
        send_burst(&mut talker, || std::thread::sleep(std::time::Duration::from_secs(2)));
    wait_for_stored_audio(cluster, channel, &interval);
    interval
}

/// Asks only `node` to mute Anna, whether or not it is ready, until it has or `timeout` ends.
fn spawn_mute(
    cluster: &DevCluster,
    node: &str,
    timeout: std::time::Duration,
) -> std::thread::JoinHandle<()> {
    let client = create_node_client(cluster, node).with_timeout(timeout);
    let body = json!({"key": "mute-anna", "confirmed": true, "operations": [{"op": "mute", "user": "anna"}]});
    std::thread::spawn(move || {
        let (request, start) =
            (Request::post_json("/v1/changes", &body), std::time::Instant::now());
        Runtime::new().unwrap().block_on(async {
            while start.elapsed() < timeout && client.broadcast_request(&request).await[0].is_err()
            {
                tokio::time::sleep(std::time::Duration::from_millis(10)).await;
            }
        })
    })
}

fn create_node_client(cluster: &DevCluster, node: &str) -> Client {
    let (addresses, token) =
        (vec![cluster.get_node(node).api_address.unwrap()], cluster.file.token.clone());
    Client::new(ClientConfig::new(addresses, cluster.file.ca_certificate.clone(), token)).unwrap()
}

fn count_tone_frames(samples: &[f32], frequency: usize) -> usize {
    samples.chunks_exact(960).filter(|frame| measure_tone_gain(frame, frequency) > 0.5).count()
}

fn has_problem(cluster: &DevCluster, kind: &str) -> bool {
    run_ctl(cluster, "status")["problems"]
        .as_array()
        .unwrap()
        .iter()
        .any(|problem| problem["kind"] == kind)
}

#[track_caller]
fn assert_refusal(output: Output, exit_status: i32, expected: &str) {
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(exit_status) && message.contains(expected), "{output:?}");
}

#[test]
fn a_burst_is_stored_whole_through_crashes_of_a_relay_a_recorder_and_the_control_majority() {
    let (mut cluster, [anna, ben]) = start_recorded_crew(2, ["anna", "ben"]);
    run_ctl(&cluster, "channel add yard");
    let carl = cluster.add_member("carl", "yard");
    let _outsider = HeadsetProcess::start_with_tone(&carl, 700, "--talk open");
    let mut listener = HeadsetProcess::start(&ben, "none", "--no-cues");
    let mut talker = HeadsetProcess::start_with_tone(&anna, 400, "");
    assert_eq!(listener.get_status()["channels"][0]["recorded"], true);
    let primary = talker.get_status()["primary"].as_str().unwrap().to_owned();
    let interval = send_burst(&mut talker, || {
        for node in ["control-1", "control-2", &primary, "recorder-0"] {
            listener.record_audio(500);
            cluster.kill_node(node);
        }
        listener.record_audio(500);
        listener.wait_for_tone(400, 1.0);
    });

    assert_refusal(run_export(&cluster, "crew", &interval), 3, "refused");
    cluster.restart_node("control-1");
    let burst = wait_for_receipt(&cluster, "crew", &interval);
    let played_count = burst.listeners[0].played_frame_count.unwrap();
    let (report, samples) = export_crew(&cluster, "recorder-1", &interval);
    println!("measured: {burst:?}, {report}");
    assert!(burst.has_audio && played_count > 50 && burst.stored_frame_count >= played_count);
    assert!(
        count_tone_frames(&samples, 400) + EDGE_FRAME_COUNT >= burst.stored_frame_count as usize
    );
    assert_eq!(report["holes"] == json!([]), burst.stored_frame_count == burst.frame_count);
    assert_eq!(count_tone_frames(&samples, 700), 0);
    let expected = format!("played {played_count} of {} frames at ", burst.frame_count);
    wait_for_explanation(&cluster, "anna ben", interval.start + 1000, &expected);
    assert_refusal(run_export(&cluster, "yard", &interval), 1, "was not recorded");

    // The surviving relay has kept what the crashed recorder lacks.
    cluster.restart_node("recorder-0");
    cluster.kill_node("recorder-1");
    wait_until("the restarted recorder has caught up", || {
        let exported = export_crew(&cluster, "recorder-0", &interval).1;
        count_tone_frames(&exported, 400) + EDGE_FRAME_COUNT >= played_count as usize
    });
}

#[test]
fn a_receipt_counts_what_was_played_and_waits_through_an_outage_and_a_restart() {
    let (cluster, []) = start_recorded_crew(1, []);
    run_ctl(&cluster, "channel add crane --safety-critical");
    let [anna, ben] = ["anna", "ben"].map(|user| cluster.add_member(user, "crane"));
    let wifi = WifiProxy::start(&ben, 1);
    let mut listener = HeadsetProcess::start(&ben, "none", "--no-cues");
    let mut talker = HeadsetProcess::start_with_tone(&anna, 400, "");
    // A first receipt shows that the headset has the cluster's time.
    let first = send_burst(&mut talker, || listener.wait_for_tone(400, 1.0));
    wait_for_receipt(&cluster, "crane", &first);

    let start_index = listener.get_samples().len();
    let cut = send_burst(&mut talker, || {
        listener.wait_for_tone(400, 1.0);
        listener.record_audio(500);
        wifi.set_loss_percent(100.0, 100.0);
        listener.wait_for_cue("link_lost");
        listener.record_audio(1500);
    });
    let unheard = send_burst(&mut talker, || drop(listener.record_audio(500)));
    let heard_count = count_tone_frames(&listener.get_samples()[start_index..], 400);
    let reason =
        wait_for_explanation(&cluster, "anna ben", cut.start + 500, "its link was down from");
    assert!(reason.contains("no receipt"), "{reason}");

    assert!(listener.child.stop_with_signal(libc::SIGTERM).success());
    wifi.set_loss_percent(0.0, 0.0);
    let _listener = HeadsetProcess::start(&ben, "none", "--no-cues");
    let burst = wait_for_receipt(&cluster, "crane", &cut);
    let played_count = burst.listeners[0].played_frame_count.unwrap();
    println!("measured: {heard_count} frames with the tone, {burst:?}");
    assert!((played_count as usize) <= heard_count + EDGE_FRAME_COUNT && played_count >= 5);
    assert!(played_count + 75 <= burst.frame_count && !burst.has_audio);
    wait_for_explanation(&cluster, "anna ben", unheard.start + 400, "no receipt");
    wait_until("both headsets' alarms are stored", || {
        let timeline = fetch_timeline(&cluster, "crane", &(cut.start..get_unix_ms()));
        let has_alarm = |(user, text): (&str, &str)| {
            timeline
                .events
                .iter()
                .any(|event| event.user.as_deref() == Some(user) && event.text == text)
        };
        [
            ("ben", "The link lost alarm sounded."),
            ("anna", "The member dropped alarm for ben sounded."),
        ]
        .into_iter()
        .all(has_alarm)
    });
}

#[test]
fn a_full_or_paused_recorder_is_reported_and_speech_continues() {
    let (mut cluster, [anna, ben]) = start_recorded_crew(1, ["anna", "ben"]);
    let listener = HeadsetProcess::start(&ben, "none", "--no-cues");
    let mut talker = HeadsetProcess::start_with_tone(&anna, 400, "");
    let restart_recorder = |cluster: &mut DevCluster, min_free_mb| {
        let path = cluster.get_path("nodes/recorder-0/node.toml");
        let mut config = NodeConfig::load(&path).unwrap();
        config.recorder.min_free_mb = min_free_mb;
        config.save(&path).unwrap();
        cluster.kill_node("recorder-0");
        cluster.restart_node("recorder-0");
    };
    let interval = send_burst(&mut talker, || {
        cluster.signal_node("recorder-0", libc::SIGSTOP);
        wait_until("the pause is reported", || has_problem(&cluster, "node_unreachable"));
        listener.wait_for_tone(400, 1.0);
        restart_recorder(&mut cluster, Some(1 << 40));
        wait_until("the full disk is reported", || has_problem(&cluster, "recorder_disk_full"));
        listener.wait_for_tone(400, 1.0);
    });
    let (report, samples) = export_crew(&cluster, "recorder-0", &interval);
    assert!(report["holes"].to_string().contains("lacks any speech from site-0"), "{report}");
    assert!(is_silent(&samples[samples.len() / 2..]));
    let file = std::fs::read(cluster.get_path("mix.wav")).unwrap();
    assert!(String::from_utf8_lossy(&file[samples.len() * 2..]).contains("Hole: "));

    restart_recorder(&mut cluster, None);
    let played_count =
        wait_for_receipt(&cluster, "crew", &interval).listeners[0].played_frame_count;
    wait_until("the relays' backlog is stored", || {
        let (report, samples) = export_crew(&cluster, "recorder-0", &interval);
        !report["holes"].to_string().contains("site-0")
            && Some((count_tone_frames(&samples, 400) + EDGE_FRAME_COUNT) as u32) >= played_count
    });
    assert!(!has_problem(&cluster, "recorder_disk_full"));
}

#[test]
fn an_altered_file_is_reported_and_the_other_copy_is_used() {
    let (cluster, [anna, ben]) = start_recorded_crew(2, ["anna", "ben"]);
    let listener = HeadsetProcess::start(&ben, "none", "--no-cues");
    let mut talker = HeadsetProcess::start_with_tone(&anna, 400, "");
    let interval = send_burst(&mut talker, || drop(listener.record_audio(3000)));
    let stored_count = wait_for_receipt(&cluster, "crew", &interval).stored_frame_count as usize;
    let verify_store = || {
        let mut command = create_command(&["recorder", "--verify", "--config"]);
        command.arg(cluster.get_path("nodes/recorder-0/node.toml")).output().unwrap()
    };
    expect_success(verify_store());

    let list_paths =
        |path| std::fs::read_dir(path).into_iter().flatten().map(|entry| entry.unwrap().path());
    for path in list_paths(cluster.get_path("nodes/recorder-0/data")).flat_map(list_paths) {
        let file = std::fs::File::options().write(true).open(path).unwrap();
        let offset = file.metadata().unwrap().len() / 2;
        std::os::unix::fs::FileExt::write_all_at(&file, b"edit", offset).unwrap();
    }
    assert_eq!(verify_store().status.code(), Some(1));
    let (report, samples) = export_crew(&cluster, "recorder-0", &interval);
    assert!(report["damaged"] == true && report["warnings"].to_string().contains("tampered"));
    assert!(count_tone_frames(&samples, 400) + EDGE_FRAME_COUNT >= stored_count);
    wait_until("the damage is reported", || has_problem(&cluster, "disk_damaged"));
}

#[test]
fn an_export_needs_the_right_and_the_site_and_is_audited() {
    let (cluster, []) = start_recorded_crew(1, []);
    run_ctl(&cluster, "site add south");
    let interval = get_unix_ms() - 1000..get_unix_ms();
    let add_token = |arguments: &str| {
        let issued = run_ctl(&cluster, &format!("token add {arguments}"));
        format!("crew --token {}", issued["token"].as_str().unwrap())
    };
    let north = add_token("north --role dispatcher --site site-0");
    let south = add_token("south --role dispatcher --site south");
    assert_refusal(
        run_export(&cluster, &north, &interval),
        1,
        "needs the right to play recordings",
    );
    assert!(!cluster.get_path("mix.wav").exists());
    let own_grant = north.replace("crew", "recording grant token:north");
    assert_refusal(cluster.run_ctl(&Vec::from_iter(own_grant.split(' '))), 1, "admin role");

    run_ctl(&cluster, "recording grant token:north");
    run_ctl(&cluster, "recording grant token:south");
    assert_refusal(run_export(&cluster, &south, &interval), 1, "outside the sites");
    expect_success(run_export(&cluster, &north, &interval));
    let log = run_ctl(&cluster, "audit --administration --search export");
    assert_eq!(log.as_array().unwrap().len(), 1);
    assert_eq!(log[0]["actor"], "token:north");
    assert!(log[0]["summary"].to_string().contains(&format_time(interval.start)));

    run_ctl(&cluster, "recording revoke token:north");
    assert_refusal(run_export(&cluster, &north, &interval), 1, "needs the right");
    assert_refusal(run_export(&cluster, "crew", &(interval.end..interval.start)), 1, "after from");
    assert_refusal(run_export(&cluster, "crew", &(0..interval.end)), 1, "at most 2 hours");
}

#[test]
fn a_recording_follows_patches_and_the_gate_and_includes_an_emergency() {
    let (cluster, [ben]) = start_recorded_crew(1, ["ben"]);
    run_ctl(&cluster, "channel add yard");
    let mut listener = HeadsetProcess::start(&ben, "none", "--no-cues");
    let mut talker = HeadsetProcess::start_with_tone(&cluster.add_member("anna", "yard"), 400, "");
    let start_ms = get_unix_ms();
    let unpatched = send_burst(&mut talker, || drop(listener.record_audio(500)));
    run_ctl(&cluster, "patch add crew yard --wait");
    let mut muted_ms = 0;
    let patched = send_burst(&mut talker, || {
        listener.wait_for_tone(400, 1.0);
        listener.record_audio(500);
        run_ctl(&cluster, "mute anna --wait");
        muted_ms = get_unix_ms();
        listener.record_audio(1000);
    });
    assert!(is_silent(&export_crew(&cluster, "recorder-0", &unpatched).1));
    wait_for_receipt(&cluster, "crew", &patched);
    assert!(count_tone_frames(&export_crew(&cluster, "recorder-0", &patched).1, 400) >= 5);
    assert!(is_silent(&export_crew(&cluster, "recorder-0", &(muted_ms + 500..patched.end)).1));

    run_ctl(&cluster, "unmute anna");
    run_ctl(&cluster, "move anna --from yard --to crew --wait");
    let raised_ms = get_unix_ms();
    talker.send_command("emergency");
    listener.wait_for_tone(400, 1.0);
    listener.wait_for_cue("emergency");
    listener.record_audio(500);
    drop(talker);
    wait_for_explanation(
        &cluster,
        "anna ben",
        raised_ms + 1000,
        "In an emergency, ben's headset played",
    );
    let emergency = export_crew(&cluster, "recorder-0", &(raised_ms..get_unix_ms())).1;
    assert!(count_tone_frames(&emergency, 400) >= 5);
    let timeline = fetch_timeline(&cluster, "crew", &(start_ms..get_unix_ms()));
    for (kind, text) in [
        (TimelineEventKind::RouteChange, "patch"),
        (TimelineEventKind::Burst, "patched from yard"),
        (TimelineEventKind::Emergency, "still open"),
        (TimelineEventKind::Alarm, "The emergency alarm for anna sounded."),
        (TimelineEventKind::Burst, "in the emergency of anna"),
    ] {
        let mut events = timeline.events.iter();
        assert!(
            events.any(|event| event.kind == kind && event.text.contains(text)),
            "{text}: {timeline:#?}"
        );
    }
}

#[test]
fn a_recorder_joins_and_leaves_a_running_cluster() {
    let (cluster, [anna, ben]) = start_recorded_crew(0, ["anna", "ben"]);
    let listener = HeadsetProcess::start(&ben, "none", "--no-cues");
    let mut talker = HeadsetProcess::start_with_tone(&anna, 400, "");
    let early = send_burst(&mut talker, || listener.wait_for_tone(400, 1.0));
    wait_for_explanation(&cluster, "anna ben", early.end, "the cluster has no recorder");
    assert!(has_problem(&cluster, "no_recorder"));

    let address = std::net::UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let added = run_ctl(
        &cluster,
        &format!("node add new --role recorder --site site-0 --address {address}"),
    );
    let (token, directory) = (added["token"].as_str().unwrap(), cluster.get_path("new"));
    run_ctl(&cluster, &format!("node enrol {token} --directory {}", directory.display()));
    let _recorder = ChildGuard::spawn(
        create_command(&["recorder", "--config"]).arg(directory.join("node.toml")),
    );
    wait_until("no problem is left", || run_ctl(&cluster, "status")["problems"] == json!([]));
    let interval = send_burst(&mut talker, || listener.wait_for_tone(400, 1.0));
    wait_for_receipt(&cluster, "crew", &interval);
    assert!(count_tone_frames(&export_crew(&cluster, "new", &interval).1, 400) >= 3);
    assert_ne!(export_crew(&cluster, "new", &early).0["holes"], json!([]));
    // A released headset cannot parse the role.
    let credentials = std::fs::read_to_string(cluster.add_member("carl", "crew")).unwrap();
    assert!(credentials.contains("\"relay\"") && !credentials.contains("\"recorder\""));

    let removal = cluster.run_ctl(&["node", "remove", "new"]);
    assert!(String::from_utf8_lossy(&removal.stderr).contains("move its data_dir"));
    expect_success(removal);
    assert_refusal(run_export(&cluster, "crew", &interval), 1, "no recorder");
    send_burst(&mut talker, || listener.wait_for_tone(400, 1.0));
}

#[test]
fn an_export_ends_with_its_patch_and_survives_a_restore_of_older_routes() {
    let (cluster, []) = start_recorded_crew(1, []);
    run_ctl(&cluster, "channel add yard");
    let mut talker = HeadsetProcess::start_with_tone(&cluster.add_member("anna", "yard"), 400, "");
    let backup = cluster.get_path("backup");
    run_ctl(&cluster, &format!("backup --output {}", backup.display()));
    run_ctl(&cluster, "channel update yard --recorded true");
    run_ctl(&cluster, "patch add crew yard --wait");
    let (mut removed_ms, pause) = (0, std::time::Duration::from_secs(1));
    let interval = send_burst(&mut talker, || {
        std::thread::sleep(pause);
        run_ctl(&cluster, "patch remove crew");
        removed_ms = get_unix_ms();
        std::thread::sleep(pause);
    });
    let samples = export_crew(&cluster, "recorder-0", &interval).1;
    let (patched, unpatched) = samples.split_at((removed_ms + 50 - interval.start) as usize * 48);
    assert!(count_tone_frames(patched, 400) > 10 && is_silent(unpatched));

    run_ctl(&cluster, &format!("restore {} --confirm", backup.display()));
    expect_success(run_export(&cluster, "yard", &interval));
    let restored = read_wav(cluster.get_path("mix.wav"));
    assert!(count_tone_frames(&restored[patched.len()..], 400) > 10);
}

#[test]
fn a_pooled_device_reports_for_its_holder_and_a_sign_out_is_no_link_outage() {
    let (cluster, [anna]) = start_recorded_crew(1, ["anna"]);
    let unit = cluster.get_path("unit.json");
    let credentials = format!("device credentials unit --output {}", unit.display());
    for line in ["user add ben --badge 12345678", "join ben crew", "device add unit", &credentials]
    {
        run_ctl(&cluster, line);
    }
    let mut listener = HeadsetProcess::start(&unit, "none", "--no-cues");
    let mut talker = HeadsetProcess::start_with_tone(&anna, 400, "");
    listener.send_command("sign-in 12345678");
    listener.wait_for_event(json!({"event": "signed_in"}));
    let heard = send_burst(&mut talker, || listener.wait_for_tone(400, 1.0));
    listener.send_command("sign-out");
    wait_until("the sign-out has applied", || {
        run_ctl(&cluster, "user show ben")["online"] == false
    });
    let missed = send_burst(&mut talker, || drop(listener.record_audio(1000)));
    wait_for_explanation(&cluster, "anna unit", heard.start + 300, "ben's headset played");
    wait_for_explanation(
        &cluster,
        "anna ben",
        missed.end - 500,
        "was signed out by headset:unit from",
    );
}

#[test]
fn slow_downloads_block_no_timeline() {
    let (cluster, []) = start_recorded_crew(1, []);
    let (client, until) =
        (create_node_client(&cluster, "control-0").with_timeout(TIMEOUT), Timestamp::now());
    let from = until - std::time::Duration::from_hours(1);
    let query = quayvox_api::types::TimelineQuery {
        channel: "crew".into(),
        from,
        until,
        ..Default::default()
    };
    let [export, timeline] =
        ["/v1/recording.wav", "/v1/timeline"].map(|path| Request::get(path).with_query(&query));
    Runtime::new().unwrap().block_on(async {
        client.send_request(Request::get("/v1/timeline").with_query(&query)).await.unwrap();
        let mut downloads = Vec::new();
        for _ in 0..4 {
            // Streams of one client share its connection's flow control.
            let client = create_node_client(&cluster, "control-0").with_timeout(TIMEOUT);
            downloads.push(Box::pin(client.open_stream(&export).await.unwrap()));
        }
        let read_slowly = async {
            loop {
                for download in &mut downloads {
                    download.next().await.unwrap();
                }
                tokio::time::sleep(std::time::Duration::from_millis(50)).await;
            }
        };
        tokio::select! {
            result = client.send_request(timeline) => drop(result.unwrap()),
            () = read_slowly => {}
        }
    });
}

#[test]
fn a_drained_relay_does_not_stand_in_for_its_missing_partner() {
    let (cluster, [anna]) = start_recorded_crew(1, ["anna"]);
    record_tone(&cluster, "crew", &anna);
    run_ctl(&cluster, "node drain relay-0-0");
    cluster.kill_node("relay-0-1");
    let interval = get_unix_ms()..get_unix_ms() + 500;
    std::thread::sleep(std::time::Duration::from_secs(1));
    let timeline = wait_for_value("the drained relay's records are stored", || {
        Some(fetch_timeline(&cluster, "crew", &interval))
            .filter(|timeline| !timeline.warnings.concat().contains("relay-0-0"))
    });
    assert!(timeline.events.iter().any(|event| event.text.contains("lacks any speech")));
}

#[test]
fn a_recorder_that_missed_its_move_starts_at_the_new_address() {
    let (mut cluster, [anna]) = start_recorded_crew(1, ["anna"]);
    let address = std::net::UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    cluster.kill_node("recorder-0");
    run_ctl(&cluster, &format!("node update recorder-0 --address {address} --confirm"));
    cluster.restart_node("recorder-0");
    record_tone(&cluster, "crew", &anna);
}
