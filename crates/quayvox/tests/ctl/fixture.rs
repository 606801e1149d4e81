//! A cluster with shorthands for `ctl`. A command line is split at spaces, and runs in the
//! cluster's directory.

use std::io::Write;
use std::process::{Command, Output, Stdio};

use quayvox_api::types::ErrorCode;
use quayvox_api::{Client, ClientConfig, Request, RequestError};
use quayvox_routing::Role;
pub use serde_json::{Value, json};

pub use crate::support::*;

/// Far above the default, so that a loaded machine causes no refusal.
const CTL_TIMEOUT_MS: &str = "30000";

impl DevCluster {
    pub fn create_ctl(&self, line: &str) -> Command {
        let mut command = create_command(&["ctl", "--cluster", "cluster.json"]);
        command.args(line.split(' ')).current_dir(self.get_path(""));
        command.env("QUAYVOX_TIMEOUT_MS", CTL_TIMEOUT_MS).env_remove("QUAYVOX_TOKEN");
        command
    }

    pub fn run_with_input(&self, line: &str, input: &str) -> Output {
        let mut command = self.create_ctl(line);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
        child.wait_with_output().unwrap()
    }

    /// Runs a command that must succeed, and returns its JSON.
    #[track_caller]
    pub fn run_line(&self, line: &str) -> Value {
        serde_json::from_str(&expect_success(self.run_with_input(&format!("--json {line}"), "")))
            .unwrap()
    }

    #[track_caller]
    pub fn run_lines(&self, lines: &[&str]) {
        for line in lines {
            self.run_line(line);
        }
    }

    #[track_caller]
    pub fn expect_failure(&self, line: &str, exit_status: i32, expected_text: &str) {
        assert_failure(self.run_with_input(line, ""), exit_status, expected_text);
    }

    pub fn write_batch(&self, file_name: &str, operations: impl Into<Value>) {
        let batch = json!({ "operations": operations.into() });
        std::fs::write(self.get_path(file_name), batch.to_string()).unwrap();
    }

    pub fn create_client(&self) -> Client {
        Client::new(ClientConfig { timeout: TIMEOUT, ..self.file.to_client_config() }).unwrap()
    }

    /// Sends `body` with the admin's token.
    pub fn post_json(&self, path: &str, body: Value) -> Result<Value, ErrorCode> {
        let request = Request::post_json(path, &body);
        block_on(self.create_client().fetch_json(request)).map_err(|error| match error {
            RequestError::Invalid(error) => error.code,
            error => panic!("{error}"),
        })
    }

    /// Polls until `line` succeeds with a result that satisfies `condition`.
    #[track_caller]
    pub fn wait_for_result(&self, line: &str, condition: impl Fn(&Value) -> bool) -> Value {
        wait_for_value(&format!("`{line}` gives the expected result"), || {
            let output = self.run_with_input(&format!("--json {line}"), "");
            serde_json::from_slice(&output.stdout).ok().filter(&condition)
        })
    }

    #[track_caller]
    pub fn wait_until_healthy(&self) -> Value {
        self.wait_for_result("status", |status| {
            status["has_majority"] == true
                && collect_field(&status["nodes"], "health")
                    .iter()
                    .all(|health| health == "healthy")
        })
    }

    pub fn get_leader_name(&self) -> String {
        get_text(&self.wait_for_result("status", |status| status["leader"].is_string())["leader"])
    }

    /// Kills two of three control nodes, and returns the survivor's name first.
    pub fn kill_majority(&self) -> Vec<String> {
        let names = self.list_node_names(Role::Control);
        names[1..].iter().for_each(|name| self.kill_node(name));
        self.wait_for_result("status", |status| status["has_majority"] == false);
        names
    }

    /// Enrols and starts a silent headset, and waits until `user` is online.
    #[cfg(feature = "sound")]
    pub fn start_headset(&self, user: &str) -> ChildGuard {
        self.run_line(&format!("user credentials {user} --output {user}.json"));
        let mut command =
            create_command(&["headset", "--input", "none", "--output", "none", "--credentials"]);
        command.arg(self.get_path(&format!("{user}.json"))).stdin(Stdio::piped());
        let events = std::fs::File::create(self.get_path(&format!("{user}.events"))).unwrap();
        let headset = ChildGuard::spawn(command.stdout(events));
        self.wait_for_headset_event(user, "view_applied");
        self.wait_for_result(&format!("user show {user}"), |user| user["online"] == true);
        headset
    }

    #[cfg(feature = "sound")]
    #[track_caller]
    pub fn wait_for_headset_event(&self, user: &str, expected_text: &str) {
        let path = self.get_path(&format!("{user}.events"));
        wait_until(&format!("the headset of {user} prints {expected_text}"), || {
            std::fs::read_to_string(&path).is_ok_and(|events| events.contains(expected_text))
        });
    }
}

#[track_caller]
pub fn assert_failure(output: Output, exit_status: i32, expected_text: &str) {
    let message = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(exit_status), "{message}");
    assert!(message.contains(expected_text), "expected {expected_text:?} in {message:?}");
}

#[track_caller]
pub fn get_text(value: &Value) -> String {
    value.as_str().unwrap().to_owned()
}

#[track_caller]
pub fn collect_field(objects: &Value, field: &str) -> Vec<Value> {
    objects.as_array().unwrap().iter().map(|object| object[field].clone()).collect()
}

pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Runtime::new().unwrap().block_on(future)
}
