//! Compiles the C programs of `crates/ffi`, and runs them against a real cluster.

use std::f32::consts::TAU;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant, SystemTime};

use crate::announcer::Client;
use crate::support::{ChildGuard, DevCluster, TIMEOUT, expect_success, wait_for_value, wait_until};
use quayvox_node::Credentials;
use quayvox_node::pki::{CertificateAuthority, Subject};
use serde_json::Value;

/// 100 ms.
const WINDOW_SAMPLE_COUNT: usize = 4800;

/// `source` is relative to `crates/ffi`.
fn compile_program(cluster: &DevCluster, source: &str) -> Command {
    let (test_path, program_path) = (std::env::current_exe().unwrap(), cluster.get_path("program"));
    let mut compiler = Command::new("cc");
    compiler.current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../ffi"));
    compiler.args(["-std=c99", "-Wall", "-Wextra", "-Wpedantic", "-Werror", "-Iinclude", source]);
    compiler
        .arg(test_path.with_file_name("libquayvox_ffi.so"))
        .args(["-lm", "-o"])
        .arg(&program_path);
    expect_success(compiler.output().unwrap());
    Command::new(program_path)
}

/// Returns whether a window of `samples` is audible, and has 80% of its energy at `frequency_hz`.
fn contains_tone(samples: &[f32], frequency_hz: f32) -> bool {
    samples.chunks_exact(WINDOW_SAMPLE_COUNT).any(|window| {
        let (mut sine_sum, mut cosine_sum, mut energy) = (0.0f32, 0.0f32, 0.0);
        for (index, sample) in window.iter().enumerate() {
            let (sine, cosine) = (index as f32 * frequency_hz / 48_000.0 * TAU).sin_cos();
            sine_sum += sample * sine;
            cosine_sum += sample * cosine;
            energy += sample * sample;
        }
        let tone_energy = 2.0 * sine_sum.hypot(cosine_sum).powi(2) / window.len() as f32;
        energy > 1.0 && tone_energy > 0.8 * energy
    })
}

struct Intercom {
    process: ChildGuard,
    events_path: PathBuf,
    audio_path: PathBuf,
}

impl Intercom {
    fn start(cluster: &DevCluster, credentials_path: &Path) -> Self {
        Self::start_with_arguments(cluster, credentials_path, &[])
    }

    fn start_with_arguments(
        cluster: &DevCluster,
        credentials_path: &Path,
        arguments: &[&str],
    ) -> Self {
        let (events_path, audio_path) = (cluster.get_path("events"), cluster.get_path("audio"));
        let mut command = compile_program(cluster, "examples/intercom.c");
        command.args([credentials_path, &audio_path]).args(arguments).stdin(Stdio::piped());
        let process = ChildGuard::spawn(command.stdout(File::create(&events_path).unwrap()));
        let intercom = Self { process, events_path, audio_path };
        intercom.wait_for_event("ready");
        intercom
    }

    fn send_command(&mut self, command: &str) {
        writeln!(self.process.0.stdin.as_mut().unwrap(), "{command}").unwrap();
    }

    /// Returns the latest event named `name`.
    fn wait_for_event(&self, name: &str) -> Value {
        wait_for_value(&format!("the example prints {name}"), || {
            let text = fs::read_to_string(&self.events_path).unwrap();
            text.lines()
                .flat_map(serde_json::from_str::<Value>)
                .rfind(|event| event["event"] == name)
        })
    }

    /// Sends 400 Hz from `peer`, until each side has newly played the other's tone.
    fn exchange_tones(&self, peer: &mut Client) {
        let tone = std::array::from_fn(|index| 0.3 * (index as f32 * 400.0 / 48_000.0 * TAU).sin());
        let (deadline, mut has_heard) = (Instant::now() + TIMEOUT, [false; 2]);
        // The first 200 ms may hold audio that was buffered before this call.
        for iteration in 0.. {
            let start_offset = fs::metadata(&self.audio_path).unwrap().len() as usize / 4 * 4;
            let peer_audio: Vec<_> =
                (0..40).flat_map(|_| peer.exchange_block(&tone).unwrap()).collect();
            let bytes = fs::read(&self.audio_path).unwrap();
            let audio: Vec<_> = bytes[start_offset..]
                .as_chunks()
                .0
                .iter()
                .copied()
                .map(f32::from_ne_bytes)
                .collect();
            has_heard[0] |= iteration > 0 && contains_tone(&peer_audio, 1000.0);
            has_heard[1] |= iteration > 0 && contains_tone(&audio, 400.0);
            if has_heard == [true; 2] {
                return;
            }
            assert!(Instant::now() < deadline, "[peer, example] heard a tone: {has_heard:?}");
        }
    }
}

fn start_cluster() -> (DevCluster, PathBuf) {
    let cluster = DevCluster::start(&["--control-nodes", "1"]);
    cluster.run_ctl_json(&["channel", "add", "crew"]);
    let credentials_path = cluster.add_member("alice", "crew");
    (cluster, credentials_path)
}

#[test]
fn the_example_talks_and_listens_before_and_after_a_relay_crash() {
    let (cluster, credentials_path) = start_cluster();
    let mut intercom = Intercom::start(&cluster, &credentials_path);
    let mut peer = Client::connect(&cluster.add_member("bob", "crew")).unwrap();
    peer.press_talk().unwrap();
    intercom.send_command("press");
    intercom.exchange_tones(&mut peer);
    assert_eq!(intercom.wait_for_event("talker_started")["talker"], "bob");

    cluster.kill_node(intercom.wait_for_event("relay_changed")["relay"].as_str().unwrap());
    intercom.exchange_tones(&mut peer);

    intercom.send_command("quit");
    intercom.wait_for_event("stopped");
    assert!(intercom.process.0.wait().unwrap().success());
}

#[test]
fn the_example_signs_in_on_a_pooled_device_and_calls() {
    let (cluster, _) = start_cluster();
    let path = cluster.get_path("unit.json");
    cluster.run_ctl_json(&["user", "update", "alice", "--badge", "04A1B2"]);
    cluster.run_ctl_json(&["device", "add", "unit"]);
    cluster.run_ctl_json(&["device", "credentials", "unit", "--output", path.to_str().unwrap()]);
    let mut intercom = Intercom::start(&cluster, &path);
    let mut peer = Client::connect(&cluster.add_member("bob", "crew")).unwrap();
    intercom.send_command("sign-in 04a1b2");
    assert_eq!(intercom.wait_for_event("signed_in")["user"], "alice");
    peer.press_talk().unwrap();
    for (commands, channel) in
        [("call bob\npress", "private call"), ("hang-up\nemergency", "emergency of alice")]
    {
        intercom.send_command(commands);
        wait_until("the burst starts", || {
            peer.exchange_block(&[0.0; _]).unwrap();
            intercom.wait_for_event("burst_started")["channel"] == channel
        });
        intercom.exchange_tones(&mut peer);
    }
}

#[test]
fn the_example_enrols_by_its_label_supplies_an_announcement_and_reports_its_position() {
    let (cluster, _) = start_cluster();
    let issued = cluster.run_ctl_json(&["device", "enrol-rack", "--count", "1"]);
    let (path, token) = (cluster.get_path("unit.json"), issued["token"].as_str().unwrap());
    let mut intercom = Intercom::start_with_arguments(&cluster, &path, &[token, "Cab 3"]);
    intercom.send_command("announcements da\nsay-channel");
    assert_eq!(intercom.wait_for_event("announcement")["text"], "Ingen er logget ind.");
    wait_until("the supplied audio plays", || {
        let bytes = fs::read(&intercom.audio_path).unwrap();
        let samples = bytes.as_chunks().0.iter().copied().map(f32::from_ne_bytes);
        contains_tone(&Vec::from_iter(samples), 500.0)
    });
    intercom.send_command("emergency");
    let alert = wait_for_value("the alert has a position", || {
        let alerts = cluster.run_ctl_json(&["alert", "list"]);
        alerts.get(0).filter(|alert| alert["position"].is_object()).cloned()
    });
    assert_eq!(alert["user_name"], "Cab 3");
    assert!((alert["position"]["latitude"].as_f64().unwrap() - 56.1496).abs() < 1e-5);
}

#[test]
fn each_function_accepts_valid_arguments_and_names_an_invalid_one() {
    let (cluster, credentials_path) = start_cluster();
    expect_success(
        compile_program(&cluster, "tests/arguments.c").arg(credentials_path).output().unwrap(),
    );
}

#[test]
fn the_example_renews_its_certificate_through_a_relay() {
    let (cluster, path) = start_cluster();
    let mut credentials = Credentials::load(&path).unwrap();
    let key_path = cluster.get_path("nodes/control-0/ca-key.pem");
    let authority = CertificateAuthority::load(&cluster.file.ca_certificate, &key_path).unwrap();
    let expires_at = SystemTime::now() + Duration::from_hours(24);
    let subject = Subject { identity: credentials.parse_identity().unwrap(), expires_at };
    credentials.replace_tls(authority.issue_credentials(&subject).unwrap());
    credentials.save(&path).unwrap();

    let _intercom = Intercom::start(&cluster, &path);
    wait_until("the file holds a new certificate", || {
        let subject = Credentials::load(&path).unwrap().tls.parse_subject().unwrap();
        !subject.is_renewal_due(SystemTime::now())
    });
}
