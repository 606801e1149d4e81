use std::collections::BTreeSet;
use std::ffi::{CStr, CString};
use std::net::SocketAddr;
use std::ptr::{null, null_mut};

use quayvox_protocol::machine::MAX_DATAGRAM_SIZE;
use quayvox_protocol::transport::Identity;
use quayvox_routing::{HeadsetId, SiteId, UserId};
use quayvox_transport::Credentials;
use quayvox_transport::pki::{CertificateAuthority, Subject};
use serde_json::Value;

use super::*;

const HEADER: &str = include_str!("../include/quayvox.h");

fn open_headset(directory: &tempfile::TempDir) -> Box<Handle> {
    open_headset_in_mode(directory, false)
}

/// Opens a headset whose cluster has no relay.
fn open_headset_in_mode(directory: &tempfile::TempDir, is_listen_only: bool) -> Box<Handle> {
    let subject = Subject::new(Identity::Headset { user: UserId(1), headset: HeadsetId(1) });
    let tls = CertificateAuthority::generate().unwrap().issue_credentials(&subject).unwrap();
    let path = directory.path().join("alice.json");
    Credentials::new("alice", SiteId(0), Default::default(), tls).save(&path).unwrap();
    let path = CString::new(path.to_str().unwrap()).unwrap();
    let options = Options {
        abi_version: ABI_VERSION,
        credentials_path: path.as_ptr(),
        state_path: null(),
        site: null(),
        channel: null(),
        input_latency_us: 0,
        output_latency_us: 0,
        is_listen_only,
        has_second_link: false,
    };
    let mut headset = null_mut();
    // SAFETY: all pointers are valid, and a successful call returns a boxed `Handle`.
    unsafe {
        assert_eq!(quayvox_open_headset(&options, 0, &mut headset), 0);
        Box::from_raw(headset)
    }
}

fn get_status(headset: &mut Handle) -> Value {
    while headset.poll_datagram().is_some() || headset.poll_event().unwrap().is_some() {}
    headset.execute_command("status".parse().unwrap()).unwrap();
    serde_json::from_slice(headset.poll_event().unwrap().unwrap().to_bytes()).unwrap()
}

#[test]
fn a_panic_returns_a_code_and_leaves_the_headset_usable() {
    // A panic that left this function would abort the process.
    extern "C" fn panic_in_call(headset: Option<&mut Handle>) -> c_int {
        call_headset(headset, 0, |headset| panic!("seeded at {:?}", headset.now))
    }
    let directory = tempfile::tempdir().unwrap();
    let mut headset = open_headset(&directory);
    assert_eq!(panic_in_call(Some(&mut headset)), PANIC);
    // SAFETY: the result is valid until the next failure.
    let message = unsafe { CStr::from_ptr(quayvox_get_error()) }.to_str().unwrap();
    assert!(message.starts_with("internal error: seeded at"), "{message}");
    assert_eq!(get_status(&mut headset)["user"], "alice");
    quayvox_close_headset(Some(headset));
}

#[test]
fn reports_each_stalled_device_until_it_recovers() {
    let directory = tempfile::tempdir().unwrap();
    let (mut headset, mut times) = (open_headset(&directory), (0..).step_by(5_000));
    for (is_capturing, is_rendering) in [(true, true), (false, true), (true, false), (true, true)] {
        for now_us in times.by_ref().take(250) {
            headset.advance_time(now_us).unwrap();
            headset.capture_audio(&[0.1; 240][..usize::from(is_capturing) * 240]);
            headset.render_audio(&mut [0.0; 240][..usize::from(is_rendering) * 240]);
        }
        let status = get_status(&mut headset);
        assert_eq!(status["is_microphone_lost"], !is_capturing);
        assert_eq!(status["is_earpiece_lost"], !is_rendering);
    }
}

#[test]
fn converts_addresses_of_both_ip_versions() {
    let cases = [
        ("127.0.0.9:7", "127.0.0.9:7"),
        ("[::1]:7", "[::1]:7"),
        ("[::ffff:127.0.0.9]:7", "127.0.0.9:7"),
    ];
    for (text, expected) in cases {
        let address = Address::from(text.parse::<SocketAddr>().unwrap());
        assert_eq!(SocketAddr::from(address).to_string(), expected);
    }
}

#[test]
fn the_header_declares_each_function_and_constant() {
    let collect_functions = |source: &'static str| -> BTreeSet<_> {
        let names = source.split('(').filter_map(|prefix| prefix.rsplit([' ', '*']).next());
        names.filter(|name| name.starts_with("quayvox_")).collect()
    };
    assert!(collect_functions(HEADER).contains("quayvox_get_error"));
    assert_eq!(
        collect_functions(HEADER),
        collect_functions(concat!(include_str!("lib.rs"), include_str!("enrolment.rs")))
    );
    for definition in [
        format!("ABI_VERSION {ABI_VERSION}"),
        format!("SAMPLE_RATE {}", quayvox_audio::SAMPLE_RATE),
        format!("MAX_SAMPLE_COUNT {MAX_SAMPLE_COUNT}"),
        format!("MAX_DATAGRAM_SIZE {MAX_DATAGRAM_SIZE}"),
        format!("ERROR ({})", boundary::ERROR),
        format!("PANIC ({PANIC})"),
    ] {
        assert!(HEADER.contains(&format!("#define QUAYVOX_{definition}\n")), "{definition}");
    }
}

#[test]
fn depends_on_no_server_or_linux_crate_and_only_its_enrolment_on_an_https_client() {
    let (server_packages, client_packages) =
        (["alsa", "axum", "nix", "quayvox-node", "redb"], ["quayvox-api", "tokio", "utoipa"]);
    for (option, excluded) in
        [("--all-features", &[][..]), ("--no-default-features", &client_packages)]
    {
        let output = std::process::Command::new(env!("CARGO"))
            .args([
                "tree",
                "--frozen",
                "--package=quayvox-ffi",
                "--edges=normal",
                "--prefix=none",
                option,
            ])
            .output()
            .unwrap();
        let tree = String::from_utf8(output.stdout).unwrap();
        let packages: BTreeSet<_> = tree.lines().flat_map(|line| line.split(' ').next()).collect();
        assert!(packages.contains("quinn-proto"), "{}", String::from_utf8_lossy(&output.stderr));
        for package in server_packages.iter().chain(excluded) {
            assert!(!packages.contains(package), "with {option}, quayvox-ffi depends on {package}");
        }
    }
}

#[test]
fn a_talk_command_waits_for_the_input_latency_and_an_unusable_latency_is_a_fault() {
    for latency_us in [120_000, 400_000] {
        let directory = tempfile::tempdir().unwrap();
        let mut headset = open_headset(&directory);
        headset.set_latencies(latency_us, 0).unwrap();
        headset.execute_command("mode open".parse().unwrap()).unwrap();
        let applied_at_us = (0..1_000_000).step_by(5_000).find(|now_us| {
            headset.advance_time(*now_us).unwrap();
            headset.capture_audio(&[0.1, -0.1].repeat(120));
            get_status(&mut headset)["talk_mode"] == "open"
        });
        assert!(applied_at_us.unwrap().abs_diff(latency_us.into()) <= 5_000, "{applied_at_us:?}");
        assert_eq!(get_status(&mut headset)["is_microphone_lost"], latency_us == 400_000);
    }
}

#[test]
fn closing_applies_the_commands_that_wait_for_audio() {
    let directory = tempfile::tempdir().unwrap();
    let states = [0, 120_000].map(|latency_us| {
        let mut headset = open_headset(&directory);
        headset.execute_command("call bob".parse().unwrap()).unwrap();
        headset.set_latencies(latency_us, 0).unwrap();
        headset.execute_command("hang-up".parse().unwrap()).unwrap();
        quayvox_close_headset(Some(headset));
        let path = directory.path().join("alice.json.state");
        let state = std::fs::read(&path).unwrap();
        std::fs::remove_file(path).unwrap();
        state
    });
    assert_eq!(states[0], states[1]);
}

#[test]
fn a_listen_only_headset_needs_a_microphone_only_in_another_mode() {
    let directory = tempfile::tempdir().unwrap();
    let (mut headset, mut times) = (open_headset_in_mode(&directory, true), (0..).step_by(5_000));
    for (mode, block_count, expected) in
        [("off", 300, false), ("ptt", 200, false), ("ptt", 100, true), ("off", 1, false)]
    {
        headset.execute_command(format!("mode {mode}").parse().unwrap()).unwrap();
        for now_us in times.by_ref().take(block_count) {
            headset.advance_time(now_us).unwrap();
            headset.render_audio(&mut [0.0; 240]);
            headset.poll_datagram();
        }
        assert_eq!(get_status(&mut headset)["is_microphone_lost"], expected, "mode {mode}");
    }
}

#[test]
fn an_alarms_words_repeat_with_every_fourth_tone_and_withdrawn_ones_never_play() {
    let directory = tempfile::tempdir().unwrap();
    let mut headset = open_headset_in_mode(&directory, true);
    // Returns the link announcements' ids, and whether 3 kHz has played, up to `end_s`.
    let mut now_us = 0;
    let mut run_until = |headset: &mut Handle, end_s: u64| {
        let (mut ids, mut has_words, mut samples) = (Vec::new(), false, [0.0; 240]);
        while now_us < end_s * 1_000_000 {
            now_us += 5000;
            headset.advance_time(now_us).unwrap();
            headset.render_audio(&mut samples);
            let terms = samples.iter().zip(create_words()).map(|(sample, word)| sample * word);
            let shifted =
                samples.iter().zip(create_words().skip(4)).map(|(sample, word)| sample * word);
            has_words |= terms.sum::<f32>().hypot(shifted.sum()) > 12.0;
            while headset.poll_datagram().is_some() {}
            while let Some(json) = headset.poll_event().unwrap() {
                let event: Value = serde_json::from_slice(json.to_bytes()).unwrap();
                ids.extend(event["id"].as_u64().filter(|_| event["text"] == "No connection."));
            }
        }
        (ids, has_words)
    };
    fn create_words() -> impl Iterator<Item = f32> {
        (0..24_000).map(|index| (index as f32 * std::f32::consts::TAU / 16.0).sin())
    }
    let phrase = Phrase::new(&Vec::from_iter(create_words()));
    headset.execute_command("announcements en".parse().unwrap()).unwrap();
    let (ids, has_words) = run_until(&mut headset, 30);
    assert_eq!((ids.len(), has_words), (3, false));
    headset.core.supply_phrase(ids[0] as u32, phrase.clone());
    assert!(!run_until(&mut headset, 33).1);
    headset.core.supply_phrase(ids[2] as u32, phrase.clone());
    assert!(run_until(&mut headset, 36).1);
    headset.core.supply_phrase(ids[2] as u32, phrase);
    headset.execute_command("announcements off".parse().unwrap()).unwrap();
    assert_eq!(run_until(&mut headset, 60), (vec![], false));
}
