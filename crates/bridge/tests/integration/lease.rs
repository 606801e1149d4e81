//! Bridges and control nodes on a simulated network, with crashes, pauses, partitions, loss,
//! reordering and differing clock rates.

use std::collections::BTreeSet;
use std::time::Duration;

use quayvox_bridge::lease::{LeaseCandidate, REQUEST_INTERVAL};
use quayvox_protocol::lease::{LeaseRequest, LeaseVoter};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{NodeId, UserId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const LINES: [UserId; 2] = [UserId(1), UserId(2)];
const CONTROL_COUNT: usize = 3;
const STEP_MS: u64 = 10;

enum Process {
    Stopped,
    Control(LeaseVoter),
    Bridge { candidate: Box<LeaseCandidate>, run: u32, request_at: LocalTime },
}

struct Host {
    process: Process,
    clock_rate: f64,
    is_paused: bool,
    is_draining: bool,
    /// What a bridge has on its disk.
    known_host_count: usize,
    informed_bridges: BTreeSet<NodeId>,
}

enum Body {
    Request(LeaseRequest),
    Votes { run: u32, sequence: u64, lines: BTreeSet<UserId> },
}

struct Message {
    due_ms: u64,
    source: usize,
    destination: usize,
    body: Body,
}

/// The first `CONTROL_COUNT` hosts are control nodes. A node's id is its index.
struct Cluster {
    seed: u64,
    rng: StdRng,
    time_ms: u64,
    hosts: Vec<Host>,
    messages: Vec<Message>,
    cuts: BTreeSet<(usize, usize)>,
    loss: f64,
    max_delay_ms: u64,
}

impl Cluster {
    fn new(seed: u64, bridge_count: usize) -> Self {
        let (rng, (hosts, messages, cuts)) = (StdRng::seed_from_u64(seed), Default::default());
        let mut cluster =
            Self { seed, rng, time_ms: 0, hosts, messages, cuts, loss: 0.0, max_delay_ms: 30 };
        (0..CONTROL_COUNT + bridge_count).for_each(|_| cluster.add_host());
        (0..cluster.hosts.len()).for_each(|index| cluster.read_topology(index));
        cluster
    }

    fn add_host(&mut self) {
        self.hosts.push(Host {
            process: Process::Stopped,
            clock_rate: self.rng.random_range(0.95..1.05),
            is_paused: false,
            is_draining: false,
            known_host_count: self.hosts.len() + 1,
            informed_bridges: BTreeSet::new(),
        });
        self.start_process(self.hosts.len() - 1);
    }

    fn get_time(&self, index: usize) -> LocalTime {
        let elapsed = Duration::from_millis(self.time_ms).mul_f64(self.hosts[index].clock_rate);
        LocalTime::MIN_START + elapsed
    }

    fn start_process(&mut self, index: usize) {
        let (now, run, host) = (self.get_time(index), self.rng.random(), &mut self.hosts[index]);
        let candidate =
            LeaseCandidate::new(now, NodeId(index as u32), run, host.informed_bridges.clone());
        host.process = match index < CONTROL_COUNT {
            true => Process::Control(LeaseVoter::new(now)),
            false => Process::Bridge { candidate: candidate.into(), run, request_at: now },
        };
        host.is_paused = false;
        self.apply_topology(index);
    }

    fn read_topology(&mut self, index: usize) {
        self.hosts[index].known_host_count = self.hosts.len();
        self.apply_topology(index);
    }

    fn apply_topology(&mut self, index: usize) {
        let (now, host) = (self.get_time(index), &mut self.hosts[index]);
        if let Process::Bridge { candidate, .. } = &mut host.process {
            let [bridges, control_nodes] = [CONTROL_COUNT..host.known_host_count, 0..CONTROL_COUNT]
                .map(|indexes| indexes.map(|index| NodeId(index as u32)).collect());
            candidate.set_voters(now, bridges, control_nodes);
        }
    }

    fn send_message(&mut self, source: usize, destination: usize, body: Body) {
        if !self.cuts.contains(&(source, destination)) && !self.rng.random_bool(self.loss) {
            let due_ms = self.time_ms + self.rng.random_range(0..=self.max_delay_ms);
            self.messages.push(Message { due_ms, source, destination, body });
        }
    }

    fn deliver_message(&mut self, Message { source, destination, body, .. }: Message) {
        if source < CONTROL_COUNT {
            self.read_topology(destination);
        }
        let (now, sender, host) =
            (self.get_time(destination), NodeId(source as u32), &mut self.hosts[destination]);
        let (lines, request) = match (&mut host.process, body) {
            (Process::Control(voter), Body::Request(request)) => {
                (Some(voter.handle_request(now, sender, &request)), request)
            }
            (Process::Bridge { candidate, .. }, Body::Request(request)) => {
                (candidate.handle_request(now, sender, &request), request)
            }
            // An answer comes on the connection of its request, so it reaches no later run.
            (
                Process::Bridge { candidate, run: own_run, .. },
                Body::Votes { run, sequence, lines },
            ) if run == *own_run => {
                candidate.handle_votes(sender, sequence, &lines);
                host.informed_bridges = candidate.get_informed_bridges().clone();
                return;
            }
            _ => return,
        };
        if let Some(lines) = lines {
            let LeaseRequest { run, sequence, .. } = request;
            self.send_message(destination, source, Body::Votes { run, sequence, lines });
        }
    }

    /// A paused bridge counts too, because it may resume at any instant.
    fn collect_holders(&self, line: UserId) -> Vec<usize> {
        Vec::from_iter((0..self.hosts.len()).filter(|index| {
            matches!(&self.hosts[*index].process, Process::Bridge { candidate, .. }
                if candidate.compute_deadline(line) > Some(self.get_time(*index)))
        }))
    }

    fn run_step(&mut self) {
        self.time_ms += STEP_MS;
        let is_due = |message: &mut Message| {
            message.due_ms <= self.time_ms && !self.hosts[message.destination].is_paused
        };
        for message in Vec::from_iter(self.messages.extract_if(.., is_due)) {
            self.deliver_message(message);
        }
        for index in CONTROL_COUNT..self.hosts.len() {
            let (now, host) = (self.get_time(index), &mut self.hosts[index]);
            if let Process::Bridge { candidate, request_at, .. } = &mut host.process
                && !host.is_paused
                && *request_at <= now
            {
                *request_at = now + REQUEST_INTERVAL;
                let eligible = LINES.into_iter().filter(|_| !host.is_draining).collect();
                let request = candidate.build_request(now, &eligible);
                for voter in (0..host.known_host_count).filter(|voter| *voter != index) {
                    self.send_message(index, voter, Body::Request(request.clone()));
                }
            }
        }
        for line in LINES {
            let holders = self.collect_holders(line);
            assert!(
                holders.len() < 2,
                "seed {}: {holders:?} hold line {line} at {} ms",
                self.seed,
                self.time_ms
            );
        }
    }

    fn run_for(&mut self, duration_ms: u64) {
        (0..duration_ms / STEP_MS).for_each(|_| self.run_step());
    }

    /// Returns the time until a running bridge other than `excluded` holds the first line.
    fn wait_for_holder(&mut self, excluded: Option<usize>, timeout_ms: u64) -> (usize, u64) {
        let start_ms = self.time_ms;
        while self.time_ms - start_ms < timeout_ms {
            self.run_step();
            if let Some(holder) =
                self.collect_holders(LINES[0]).pop().filter(|holder| Some(*holder) != excluded)
            {
                return (holder, self.time_ms - start_ms);
            }
        }
        panic!("seed {}: no holder within {timeout_ms} ms", self.seed);
    }

    fn isolate_host(&mut self, index: usize) {
        self.cuts.extend((0..self.hosts.len()).flat_map(|other| [(index, other), (other, index)]));
    }

    fn inject_random_fault(&mut self) {
        let [first, second] = [(); 2].map(|()| self.rng.random_range(0..self.hosts.len()));
        match self.rng.random_range(0..12) {
            0 => self.hosts[first].process = Process::Stopped,
            1 | 2 => self.start_process(first),
            3 => self.hosts[first].is_paused ^= true,
            4 => self.hosts[first].is_draining ^= true,
            5 => drop(self.cuts.insert((first, second))),
            6 => self.cuts.extend([(first, second), (second, first)]),
            7 => self.isolate_host(first),
            8 => {
                (self.loss, self.max_delay_ms) =
                    (self.rng.random_range(0.0..0.5), [30, 600, 4000][second % 3])
            }
            9 if self.hosts.len() < CONTROL_COUNT + 3 => self.add_host(),
            10 => self.cuts.clear(),
            _ if first % 2 == 0 => self.heal_faults(),
            _ => {}
        }
    }

    fn heal_faults(&mut self) {
        (self.loss, self.max_delay_ms) = (0.0, 30);
        self.cuts.clear();
        for index in 0..self.hosts.len() {
            (self.hosts[index].is_paused, self.hosts[index].is_draining) = (false, false);
            if matches!(self.hosts[index].process, Process::Stopped) {
                self.start_process(index);
            }
        }
    }
}

fn get_seed_count(default: u64) -> u64 {
    std::env::var("QUAYVOX_LEASE_SEEDS").map_or(default, |text| text.parse().unwrap())
}

#[test]
fn two_bridges_never_hold_one_line_under_random_faults() {
    for seed in 0..get_seed_count(500) {
        let mut cluster = Cluster::new(seed, 1 + seed as usize % 3);
        for _ in 0..60 {
            let gap_ms = cluster.rng.random_range(0..3000);
            cluster.run_for(gap_ms);
            cluster.inject_random_fault();
        }
        cluster.heal_faults();
        cluster.run_for(5000);
        cluster.wait_for_holder(None, 10_000);
    }
}

#[test]
fn another_bridge_takes_over_within_4_s() {
    let mut worst_times_ms = [0; 4];
    for seed in 0..get_seed_count(200) {
        let mut cluster = Cluster::new(seed, 2);
        cluster.run_for(8000 + seed % 25 * STEP_MS);
        let ((holder, _), kind) = (cluster.wait_for_holder(None, 100), seed as usize % 4);
        match kind {
            0 => cluster.hosts[holder].process = Process::Stopped,
            1 => cluster.hosts[holder].is_paused = true,
            2 => cluster.isolate_host(holder),
            _ => cluster.hosts[holder].is_draining = true,
        }
        // The holder's host may also have run a control node.
        cluster.hosts[seed as usize % CONTROL_COUNT].process = Process::Stopped;
        worst_times_ms[kind] =
            cluster.wait_for_holder(Some(holder), 4000).1.max(worst_times_ms[kind]);
    }
    println!("worst takeover after a crash, pause, partition and drain: {worst_times_ms:?} ms");
}

#[test]
fn a_holder_keeps_its_line_without_control_nodes_or_without_the_other_bridge() {
    for seed in 0..get_seed_count(90) {
        let mut cluster = Cluster::new(seed, 2);
        cluster.run_for(8000);
        let (holder, _) = cluster.wait_for_holder(None, 100);
        let other = 2 * CONTROL_COUNT + 1 - holder;
        match seed % 3 {
            0 => (0..CONTROL_COUNT).for_each(|index| cluster.isolate_host(index)),
            1 => cluster.hosts[other].process = Process::Stopped,
            _ => cluster.cuts.extend([(holder, other), (other, holder)]),
        }
        for _ in 0..3000 {
            cluster.run_step();
            assert_eq!(cluster.collect_holders(LINES[0]), [holder], "seed {seed}");
        }
    }
}

#[test]
fn a_new_bridge_waits_until_the_only_other_one_knows_it() {
    let mut cluster = Cluster::new(1, 1);
    cluster.wait_for_holder(None, 4000);
    cluster.add_host();
    cluster.isolate_host(CONTROL_COUNT);
    cluster.run_for(20_000);
    assert_eq!(cluster.collect_holders(LINES[0]), [CONTROL_COUNT]);
}
