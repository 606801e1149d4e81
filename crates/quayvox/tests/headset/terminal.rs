//! The terminal screen, in a private tmux server.

use std::path::PathBuf;
use std::process::Command;

use crate::fixtures::*;

struct Tmux {
    socket_path: PathBuf,
}

impl Tmux {
    fn create_command(&self) -> Command {
        let mut command = Command::new("tmux");
        command.args(["-u", "-f", "/dev/null", "-S"]).arg(&self.socket_path);
        command
    }

    fn run_command(&self, arguments: &[&str]) -> String {
        expect_success(self.create_command().args(arguments).output().unwrap())
    }

    #[track_caller]
    fn wait_for_text(&self, text: &str) -> String {
        wait_for_value(&format!("the screen shows {text:?}"), || {
            Some(self.run_command(&["capture-pane", "-p"])).filter(|screen| screen.contains(text))
        })
    }
}

impl Drop for Tmux {
    fn drop(&mut self) {
        let _ = self.create_command().arg("kill-server").output();
    }
}

#[test]
fn the_screen_shows_talkers_and_its_keys_work() {
    let (cluster, [anna, ben, other]) = start_crew(1, ["anna", "ben", "maximiliana-lindqvist"]);
    let _other = HeadsetProcess::start(&other, "none", "--talk open");
    let mut peer = HeadsetProcess::start_with_tone(&ben, 400, "--talk open");
    let tmux = Tmux { socket_path: cluster.get_path("tmux.socket") };
    let command = [
        env!("CARGO_BIN_EXE_quayvox"),
        "headset",
        "--credentials",
        anna.to_str().unwrap(),
        "--input",
        SPEECH_PATH,
        "--output",
        "none",
    ];
    tmux.run_command(&[&["new-session", "-d", "-x", "80", "-y", "24"], &command[..]].concat());
    tmux.wait_for_text("ben (");
    tmux.wait_for_text("lindqvist (");
    tmux.wait_for_text("Push to talk on crew");
    tmux.run_command(&["send-keys", "Space"]);
    tmux.wait_for_text("TALKING on crew");
    peer.wait_for_event(json!({"event": "talker_started", "talker": "anna"}));
    tmux.run_command(&["send-keys", "Space"]);
    peer.wait_for_event(json!({"event": "talker_stopped", "talker": "anna"}));
    tmux.run_command(&["send-keys", "e"]);
    peer.wait_for_event(json!({"event": "emergency", "user": "anna"}));
    println!("{}", tmux.wait_for_text("EMERGENCY: anna"));

    let pid = tmux.run_command(&["display-message", "-p", "#{pane_pid}"]).trim().parse().unwrap();
    tmux.run_command(&["send-keys", "q"]);
    wait_until("the client exits", || !is_process_running(pid));
}
