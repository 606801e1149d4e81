//! Real headsets and two relay processes, with the user and the capabilities of the package's unit.

use std::collections::BTreeSet;
use std::net::{IpAddr, UdpSocket};
use std::path::PathBuf;

use quayvox_bench::clients::{Participant, TappedHeadset};
use quayvox_bench::cpus::Cpus;
use quayvox_bench::network::{Network, ROUTER_IP, ROUTER_IPV6, get_host_ip, get_host_ipv6};
use quayvox_bench::servers::{RelayHost, ServerKind, Site};
use quayvox_cluster::process::Signal;
use quayvox_node::Clock;
use quayvox_node::config::RelaySection;
use quayvox_protocol::datagram::FRAME_DURATION;
use quayvox_protocol::machine::MAX_DATAGRAM_SIZE;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::Operation;
use serde_json::Value;

use crate::support::wait_until;

const DEFAULT_UNIT: &str = include_str!("../../../../packaging/relay-datapath.conf");
const RECEIVE_UNIT: &str = include_str!("../../../../packaging/relay-xdp-receive.conf");

/// Returns a command prefix that runs a relay as another user, with the capabilities of `units`.
fn build_launcher(units: &[&str]) -> Vec<String> {
    let lines = units.iter().flat_map(|unit| unit.lines());
    let names = lines
        .filter_map(|line| line.strip_prefix("AmbientCapabilities="))
        .flat_map(|names| names.split(' '));
    let set = String::from_iter(names.map(|name| name.replace("CAP_", ",+").to_lowercase()));
    // A descriptor reaches the program, whose directory may be private. `$3` is `node.toml`.
    let script = format!(
        "exec 8<\"$0\"; cd \"${{3%/*}}\"; chown -R 65534 .; chmod o+x .. ../..
        exec setpriv --reuid 65534 --regid 65534 --clear-groups --inh-caps -all{set} \\
            --ambient-caps -all{set} /proc/self/fd/8 \"$@\""
    );
    vec!["bash".into(), "-ec".into(), script]
}

struct Cluster<'a> {
    hosts: Vec<RelayHost<'a>>,
    launcher: Vec<String>,
    site: Site,
    /// The talker, then the listener.
    headsets: Vec<(TappedHeadset, UdpSocket)>,
    clock: Clock,
    frame_time: LocalTime,
    frame_count: u32,
    received_frames: BTreeSet<u32>,
}

fn run_cluster(kind: ServerKind, units: &[&str], is_ipv6: bool, test: impl FnOnce(&mut Cluster)) {
    let network = Network::create(2, 2).unwrap();
    let cpus = Cpus(quayvox_node::process::get_affinity().unwrap());
    let select_ip = |ipv4, ipv6| if is_ipv6 { IpAddr::V6(ipv6) } else { IpAddr::V4(ipv4) };
    let hosts =
        Vec::from_iter(network.hosts.iter().enumerate().map(|(index, namespace)| RelayHost {
            namespace,
            cpus: cpus.clone(),
            ip: select_ip(get_host_ip(index), get_host_ipv6(index)),
        }));
    // `cargo test --workspace` builds the binary.
    let program = std::env::var_os("QUAYVOX").map(PathBuf::from);
    let program = program.unwrap_or(std::env::current_exe().unwrap().with_file_name("../quayvox"));
    let config = RelaySection { workers: Some(2), ..kind.build_config() };
    let (router_ip, launcher, clock) =
        (select_ip(ROUTER_IP, ROUTER_IPV6), build_launcher(units), Clock::new());
    let run_test = || {
        let mut site = Site::start(&program, router_ip, &hosts, (&config, &launcher))?;
        let users = ["talker", "listener"].map(String::from);
        let mut operations = vec![Operation::add_channel("crew")];
        for user in &users {
            operations
                .extend([Operation::add_user(user), Operation::join_channel(user, "crew", false)]);
        }
        site.submit_operations(&operations)?;
        site.enrol_users(&users)?;
        let create_headset = |index| {
            let socket = quayvox_node::udp::bind_client_socket((router_ip, 0).into())?;
            anyhow::Ok((site.create_headset(index, clock.now())?, socket))
        };
        let headsets = vec![create_headset(0)?, create_headset(1)?];
        let (frame_time, frame_count, received_frames) = Default::default();
        test(&mut Cluster {
            hosts,
            launcher,
            site,
            headsets,
            clock,
            frame_time,
            frame_count,
            received_frames,
        });
        Ok(())
    };
    network.router.run_inside(run_test).unwrap();
}

impl Cluster<'_> {
    fn advance_headsets(&mut self) {
        let (now, mut buffer) = (self.clock.now(), [0; MAX_DATAGRAM_SIZE]);
        let has_started = self.frame_count > 0 || self.headsets[0].0.is_ready();
        if has_started && now >= self.frame_time + FRAME_DURATION {
            self.frame_time = (self.frame_time + FRAME_DURATION).max(now - FRAME_DURATION);
            self.frame_count += 1;
            self.headsets[0].0.capture_frame(now, &self.frame_count.to_be_bytes().repeat(15));
        }
        for (headset, socket) in &mut self.headsets {
            while let Ok((length, source)) = socket.recv_from(&mut buffer) {
                headset.handle_datagram(now, source, &mut buffer[..length], &mut |payload| {
                    self.received_frames
                        .insert(u32::from_be_bytes(*payload.first_chunk().unwrap()));
                });
            }
            headset.handle_timeout(now);
            while let Some(transmit) = headset.poll_transmit(now, &mut buffer) {
                socket.send_to(&buffer[..transmit.length], transmit.destination).unwrap();
            }
        }
    }

    /// Waits until the listener has received 25 consecutive new frames.
    fn wait_for_speech(&mut self) {
        let first_number = self.frame_count + 1;
        wait_until("speech arrives without a gap", || {
            self.advance_headsets();
            let last_number = self.received_frames.last().copied().unwrap_or(0);
            self.received_frames.range(first_number.max(last_number.saturating_sub(24))..).count()
                == 25
        });
    }

    fn wait_for_status(
        &mut self,
        relay_index: usize,
        description: &str,
        is_expected: impl Fn(&Value) -> bool,
    ) {
        wait_until(description, || {
            self.advance_headsets();
            self.site.fetch_relay_status(relay_index).is_ok_and(|status| is_expected(&status))
        });
    }

    /// Waits until a relay has both headsets, and uses the bypass for each of `counters`.
    fn wait_for_bypass(&mut self, relay_index: usize, counters: &[&str]) {
        self.wait_for_status(relay_index, "the relay uses the bypass", |status| {
            assert_eq!(status["datapath"]["reason"], Value::Null);
            let has_counted = |name: &&str| status["counters"][name].as_u64() > Some(20);
            status["session_count"] == 2 && counters.iter().all(has_counted)
        });
    }

    fn read_relay_log(&self, relay_index: usize) -> String {
        std::fs::read_to_string(self.site.get_relay_directory(relay_index).path.join("node.log"))
            .unwrap()
    }

    fn assert_has_no_capabilities(&self, relay_index: usize) {
        let process_id = self.site.processes[relay_index + 1].get_pid();
        for task in std::fs::read_dir(format!("/proc/{process_id}/task")).unwrap() {
            // A thread that answered a request may have exited.
            let Ok(status) = std::fs::read_to_string(task.unwrap().path().join("status")) else {
                continue;
            };
            for set in ["CapInh", "CapPrm", "CapEff", "CapAmb"] {
                assert!(status.contains(&format!("{set}:\t0000000000000000")), "{status}");
            }
        }
    }

    /// Each relay in turn carries all speech, while the other is dead; then a firewall rule appears.
    fn run_faults(&mut self, counters: &[&str]) {
        self.wait_for_speech();
        for index in [0, 1] {
            self.wait_for_bypass(1 - index, counters);
            self.assert_has_no_capabilities(1 - index);
            self.site.processes[index + 1].send_signal(Signal::KILL);
            wait_until("the relay exits", || self.site.processes[index + 1].poll_exit().is_some());
            self.wait_for_speech();
            self.site.processes[index + 1] =
                self.site.spawn_relay(index, &self.hosts[index], &self.launcher).unwrap();
        }
        for index in [1, 0] {
            self.wait_for_bypass(index, counters);
            let script =
                "nft 'add table inet t; add chain inet t c { type filter hook output priority 0; }'
                nft add rule inet t c udp dport 1 drop";
            self.hosts[index].namespace.run_script(script).unwrap();
            self.wait_for_status(index, "the relay falls back", |status| {
                status["datapath"]["send"] == "socket"
            });
            self.wait_for_speech();
            assert!(self.read_relay_log(index).contains("outbound firewall rules"));
        }
    }
}

#[test]
fn the_package_sends_with_af_xdp_through_crashes_until_a_rule_appears() {
    run_cluster(ServerKind::Relay, &[DEFAULT_UNIT], false, |cluster| {
        cluster.run_faults(&["bypass_datagrams_sent"])
    });
}

#[test]
fn the_switch_receives_ipv6_with_af_xdp_through_crashes_until_a_rule_appears() {
    run_cluster(ServerKind::RelayXdpReceive, &[DEFAULT_UNIT, RECEIVE_UNIT], true, |cluster| {
        cluster.run_faults(&["bypass_datagrams_sent", "bypass_datagrams_received"])
    });
}

#[test]
fn a_missing_capability_selects_sockets_and_is_named() {
    for (units, expected_send_path, expected_reason) in
        [(&[][..], "socket", "CAP_NET_ADMIN"), (&[DEFAULT_UNIT], "af_xdp", "CAP_BPF")]
    {
        run_cluster(ServerKind::RelayXdpReceive, units, false, |cluster| {
            cluster.wait_for_speech();
            let datapath = &cluster.site.fetch_relay_status(0).unwrap()["datapath"];
            assert!(
                datapath["send"] == expected_send_path && datapath["receive"] == "socket",
                "{datapath}"
            );
            assert!(datapath["reason"].as_str().unwrap().contains(expected_reason), "{datapath}");
            assert!(cluster.read_relay_log(0).contains(expected_reason));
        });
    }
}
