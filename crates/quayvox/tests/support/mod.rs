//! Runs the `quayvox` binary for end-to-end tests.

#![allow(dead_code, reason = "each test file uses a part of this module")]

use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::time::{Duration, Instant};

use quayvox_api::{ClusterFile, ClusterNode};
use quayvox_cluster::CLUSTER_FILE_NAME;
use quayvox_cluster::process::{NodeProcess, bind_to_supervisor};
use quayvox_routing::Role;
use serde_json::Value;
use tempfile::TempDir;

/// Long enough for a loaded machine; tests assert no speed.
pub const TIMEOUT: Duration = Duration::from_secs(90);

/// Returns a `quayvox` command whose process is killed when the calling thread ends.
pub fn create_command(arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quayvox"));
    bind_to_supervisor(&mut command).env_remove("QUAYVOX_CLUSTER").args(arguments);
    command
}

/// Polls `get_value` until it returns `Some`, and panics with `description` after `TIMEOUT`.
#[track_caller]
pub fn wait_for_value<T>(description: &str, mut get_value: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = get_value() {
            return value;
        }
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    wait_for_value(description, || condition().then_some(()));
}

/// Returns the standard output of a command that succeeded.
#[track_caller]
pub fn expect_success(output: Output) -> String {
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{}\n{stdout}{stderr}", output.status);
    stdout.into_owned()
}

/// A child process that is killed on drop.
pub struct ChildGuard(pub Child);

impl ChildGuard {
    pub fn spawn(command: &mut Command) -> Self {
        Self(command.spawn().unwrap())
    }

    /// Sends `signal`, such as `libc::SIGTERM`, and waits for the exit.
    pub fn stop_with_signal(&mut self, signal: i32) -> ExitStatus {
        send_signal(self.0.id(), signal);
        wait_for_value("the process exits", || self.0.try_wait().unwrap())
    }
}

impl Drop for ChildGuard {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub fn send_signal(pid: u32, signal: i32) {
    // SAFETY: `kill` takes no pointer.
    assert_eq!(unsafe { libc::kill(pid as i32, signal) }, 0, "process {pid} does not exist");
}

/// Returns false once every thread has exited, even if the process is not reaped yet.
pub fn is_process_running(pid: u32) -> bool {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"));
    status.is_ok_and(|status| !(status.contains("State:\tZ") && status.contains("Threads:\t1\n")))
}

/// A running `quayvox dev`. Sites are `site-0`...; nodes are `control-0`... and `relay-SITE-0`...
/// If the test panics, the nodes' logs are printed.
pub struct DevCluster {
    /// `restart_node` keeps each `pid` current.
    pub file: ClusterFile,
    pub supervisor: ChildGuard,
    restarted_nodes: Vec<NodeProcess>,
    directory: TempDir,
}

impl DevCluster {
    /// Runs `quayvox dev` with `arguments`, and returns once the cluster is ready.
    pub fn start(arguments: &[&str]) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let (supervisor, file) = start_supervisor(&directory, arguments);
        Self { file, supervisor, restarted_nodes: Vec::new(), directory }
    }

    /// Runs `quayvox dev` again on the same directory, after `supervisor` has stopped.
    pub fn resume_cluster(&mut self, arguments: &[&str]) {
        self.restarted_nodes.clear();
        std::fs::remove_file(self.get_cluster_path()).unwrap();
        (self.supervisor, self.file) = start_supervisor(&self.directory, arguments);
    }

    /// Returns a path in the cluster's temporary directory, for a test's own files too.
    pub fn get_path(&self, file_name: &str) -> PathBuf {
        self.directory.path().join(file_name)
    }

    pub fn get_cluster_path(&self) -> PathBuf {
        self.get_path(CLUSTER_FILE_NAME)
    }

    pub fn run_ctl(&self, arguments: &[&str]) -> Output {
        let mut command = create_command(&["ctl", "--cluster"]);
        command.arg(self.get_cluster_path()).args(arguments).output().unwrap()
    }

    /// Runs `ctl --json`, which must succeed.
    #[track_caller]
    pub fn run_ctl_json(&self, arguments: &[&str]) -> Value {
        let output = self.run_ctl(&[&["--json"], arguments].concat());
        serde_json::from_str(&expect_success(output)).unwrap()
    }

    /// Adds `user` to the existing `channel`, and returns the path of a headset's credentials.
    pub fn add_member(&self, user: &str, channel: &str) -> PathBuf {
        let path = self.get_path(&format!("{user}.credentials.json"));
        self.run_ctl_json(&["user", "add", user]);
        self.run_ctl_json(&["join", user, channel]);
        self.run_ctl_json(&["user", "credentials", user, "--output", path.to_str().unwrap()]);
        path
    }

    pub fn get_node(&self, name: &str) -> &ClusterNode {
        self.file.nodes.iter().find(|node| node.name == name).expect("the node exists")
    }

    pub fn list_node_names(&self, role: Role) -> Vec<String> {
        let nodes = self.file.nodes.iter().filter(|node| node.role == role);
        nodes.map(|node| node.name.clone()).collect()
    }

    pub fn signal_node(&self, name: &str, signal: i32) {
        send_signal(self.get_node(name).pid.unwrap(), signal);
    }

    /// Sends SIGKILL, and waits for the exit.
    pub fn kill_node(&self, name: &str) {
        self.signal_node(name, libc::SIGKILL);
        self.wait_for_node_exit(name);
    }

    pub fn wait_for_node_exit(&self, name: &str) {
        wait_until("the node exits", || !is_process_running(self.get_node(name).pid.unwrap()));
    }

    /// Runs the node's `command`, and does not wait until it is ready.
    pub fn restart_node(&mut self, name: &str) {
        let log_path = self.get_log_path(name);
        let node = self.file.nodes.iter_mut().find(|node| node.name == name).unwrap();
        let process = NodeProcess::spawn(&node.command, &log_path).unwrap();
        node.pid = Some(process.get_pid());
        self.restarted_nodes.push(process);
    }

    pub fn get_log_path(&self, node_name: &str) -> PathBuf {
        self.get_path(&format!("nodes/{node_name}/node.log"))
    }
}

impl Drop for DevCluster {
    fn drop(&mut self) {
        for node in self.file.nodes.iter().filter(|_| std::thread::panicking()) {
            let log = std::fs::read_to_string(self.get_log_path(&node.name));
            eprintln!("Log of {}:\n{}", node.name, log.unwrap_or_default());
        }
    }
}

fn start_supervisor(directory: &TempDir, arguments: &[&str]) -> (ChildGuard, ClusterFile) {
    let mut command = create_command(&["dev", "--data-dir"]);
    command.arg(directory.path()).args(arguments).stdout(Stdio::null());
    let mut supervisor = ChildGuard::spawn(&mut command);
    let file = wait_for_value("the cluster is ready", || {
        assert_eq!(supervisor.0.try_wait().unwrap(), None, "`quayvox dev` exited");
        ClusterFile::read_file(&directory.path().join(CLUSTER_FILE_NAME)).ok()
    });
    (supervisor, file)
}
