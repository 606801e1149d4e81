//! Two sites, one control node, and clients who all start at site 0 in the channel `crew`.

mod client;
mod mutation;
mod network;

use std::collections::BTreeMap;
use std::time::Duration;

use quayvox_control::{
    ChangeCommand, Config, Control, Event, HeadsetRequests, Outcome, Request, create_genesis,
};
use quayvox_headset::{Cue, HeadsetConfig, StoredState, TalkMode};
use quayvox_protocol::distribution::RelayToControl;
use quayvox_protocol::machine::Persistent;
use quayvox_protocol::signing::{Signer, SimulatedKeyring};
use quayvox_protocol::storage::DiskState;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::Identity;
use quayvox_relay::{Relay, RelayConfig};
use quayvox_routing::operation::{AddChannel, AddDevice, AddHeadset, AddNode, ChangeBadge};
use quayvox_routing::{
    Change, ChannelId, HeadsetId, Lineage, NodeId, Operation, Role, SiteId, Snapshot, UserId,
};
use quayvox_virtual_network::VirtualNetwork;

use client::{BLOCK_DURATION, Client, create_reference_link};
pub use client::{LinkState, create_clean_link, create_lossy_link};
pub use mutation::RecordMutator;
use network::Host;

pub const TALKER: usize = 0;
pub const LISTENER: usize = 1;
pub const CREW: ChannelId = ChannelId(1);
/// Safety-critical. The third channel, `dispatch`, has priority.
pub const CRANE: ChannelId = ChannelId(2);
pub const ON_SITE_DEADLINE: Duration = Duration::from_millis(60);

const HEADSET_ID: HeadsetId = HeadsetId(1);
const DEVICE_DELAY: Duration = Duration::from_millis(5);
/// The low 32 bits of the clock wrap 9.9 s later.
const START_TIME: LocalTime = LocalTime::from_micros(4_285_000_000);

pub struct Testbed {
    pub now: LocalTime,
    /// Also the least delay of a datagram.
    pub step_duration: Duration,
    pub clients: Vec<Client>,
    /// The relays of site 0, then those of site 1. A killed relay is `None`.
    pub relays: Vec<Option<Relay>>,
    pub relay_disks: Vec<DiskState>,
    pub is_partitioned: bool,
    pub is_control_up: bool,
    /// For the clients that start later.
    pub plays_cues: bool,
    pub wan_delay: Duration,
    /// This relay gets no messages from other servers, so it stays on its version.
    pub lagging_relay: Option<usize>,
    /// This relay does not run, and its datagrams queue.
    pub paused_relay: Option<usize>,
    /// No headset's handshake with this relay completes.
    pub black_hole_relay: Option<usize>,
    /// The voice datagrams sent over Wi-Fi, in both directions.
    pub datagram_count: u64,
    /// The evacuations and roll calls that the control node has received.
    pub evacuation_messages: Vec<RelayToControl>,
    relays_per_site: usize,
    pub control: Control,
    headset_requests: HeadsetRequests,
    /// That of the latest change of the test.
    last_outcome: Option<Outcome>,
    network: VirtualNetwork<Host>,
    /// The initiator, the acceptor and the start time of each handshake.
    handshakes: Vec<(Host, Host, LocalTime)>,
}

fn build_setup_change(client_count: usize, relays_per_site: usize) -> Change {
    let add_node = |host: Host, role: Role, site: usize| {
        let (name, site, address) =
            (format!("{host:?}"), format!("site-{site}"), host.get_address().to_string());
        let api_address = (role == Role::Control).then(|| address.clone());
        Operation::from(AddNode { name, role: role.into(), site, address, api_address })
    };
    let mut operations = vec![
        Operation::add_site("site-0"),
        Operation::add_site("site-1"),
        Operation::add_channel("crew"),
        AddChannel { name: "crane".into(), safety_critical: true, ..AddChannel::default() }.into(),
        AddChannel { name: "dispatch".into(), priority: true, ..AddChannel::default() }.into(),
        add_node(Host::Control, Role::Control, 0),
    ];
    operations.extend(
        (0..2 * relays_per_site)
            .map(|index| add_node(Host::Relay(index), Role::Relay, index / relays_per_site)),
    );
    for user in (0..client_count).map(|index| format!("user-{index}")) {
        operations
            .extend([Operation::add_user(&user), Operation::join_channel(&user, "crew", false)]);
        operations.push(AddHeadset { user, headset: HEADSET_ID.0 }.into());
    }
    Change { operations }
}

fn complete_writes(now: LocalTime, node: &mut impl Persistent, disk: &mut DiskState) {
    while let Some(batch) = node.poll_write() {
        batch.apply_to(&mut disk.entries);
        node.handle_write_result(now, Ok(()));
    }
}

impl Testbed {
    pub fn start(client_count: usize) -> Self {
        Self::start_with_relays(client_count, 2)
    }

    /// Returns once every client is attached.
    pub fn start_with_relays(client_count: usize, relays_per_site: usize) -> Self {
        let change = build_setup_change(client_count, relays_per_site);
        let snapshot = Snapshot::new(Lineage(1)).apply_change(&change).unwrap().snapshot;
        let mut disk = DiskState::default();
        create_genesis(&snapshot, "test-token").apply_to(&mut disk.entries);
        let mut testbed = Self {
            now: START_TIME,
            step_duration: Duration::from_micros(500),
            clients: Vec::new(),
            relays: (0..2 * relays_per_site).map(|_| None).collect(),
            relay_disks: vec![DiskState::default(); 2 * relays_per_site],
            is_partitioned: false,
            is_control_up: true,
            plays_cues: false,
            wan_delay: Duration::from_millis(15),
            relays_per_site,
            lagging_relay: None,
            paused_relay: None,
            black_hole_relay: None,
            datagram_count: 0,
            evacuation_messages: Vec::new(),
            control: Control::new(
                Config::new(NodeId(1), snapshot.topology, SimulatedKeyring::new(Signer::Authority)),
                disk,
                1,
                START_TIME,
            )
            .unwrap(),
            headset_requests: HeadsetRequests::default(),
            last_outcome: None,
            network: VirtualNetwork::default(),
            handshakes: Vec::new(),
        };
        (0..2 * relays_per_site).for_each(|index| testbed.start_relay(index));
        testbed.advance_millis(3000);
        testbed.clients = (0..client_count)
            .map(|index| testbed.create_client(index, HEADSET_ID, SiteId(0)))
            .collect();
        testbed.advance_millis(1000);
        assert!(testbed.clients.iter().all(|client| client.engine.is_ready()));
        testbed.clear_events();
        testbed
    }

    pub fn create_client(&self, index: usize, headset: HeadsetId, site: SiteId) -> Client {
        Client::new(self.build_config(index, headset, site), StoredState::default(), self.now)
    }

    fn build_config(&self, index: usize, headset: HeadsetId, site: SiteId) -> HeadsetConfig {
        let defaults = HeadsetConfig::new(
            UserId(index as u32 + 1),
            headset,
            site,
            self.control.get_state().snapshot.topology.clone(),
        );
        HeadsetConfig {
            device_delay: DEVICE_DELAY,
            reports_frames: true,
            plays_cues: self.plays_cues,
            has_gain_control: false,
            ..defaults
        }
    }

    pub fn advance_millis(&mut self, millis: u64) {
        let end_time = self.now + Duration::from_millis(millis);
        while self.now < end_time {
            self.now += self.step_duration;
            self.deliver_due_input();
            if self.now.as_micros().is_multiple_of(BLOCK_DURATION.as_micros() as u64) {
                self.clients.iter_mut().for_each(|client| client.exchange_block(self.now));
            }
            complete_writes(self.now, &mut self.control, &mut DiskState::default());
            for (relay, disk) in self.relays.iter_mut().zip(&mut self.relay_disks) {
                relay.iter_mut().for_each(|relay| complete_writes(self.now, relay, disk));
            }
            self.serve_headset_requests();
            for relay in self.relays.iter_mut().flatten() {
                while relay.poll_event().is_some() {}
            }
            self.serve_host(Host::Control);
            (0..self.relays.len()).for_each(|index| self.serve_host(Host::Relay(index)));
            (0..self.clients.len()).for_each(|index| self.serve_host(Host::Client(index)));
        }
    }

    /// Returns once the next version is committed, before any client can learn of it.
    pub fn advance_until_commit(&mut self) {
        let revision = self.control.get_state().snapshot.revision;
        let is_committed = (0..100).any(|_| {
            self.advance_millis(1);
            self.control.get_state().snapshot.revision > revision
        });
        assert!(is_committed);
    }

    fn serve_headset_requests(&mut self) {
        let (control, times) = (&mut self.control, (self.now, self.now.as_micros() as i64 / 1000));
        while let Some(event) = control.poll_event() {
            if let Event::RelayMessage { relay, message } = event {
                self.headset_requests.handle_relay_message(control, times, relay, &message);
                if matches!(message, RelayToControl::Evacuations(_) | RelayToControl::RollCall(_)) {
                    self.evacuation_messages.push(message);
                }
            }
        }
        while let Some(response) = control.poll_response() {
            if !self.headset_requests.handle_response(control, times, &response) {
                self.last_outcome = Some(response.outcome);
            }
        }
    }

    /// Adds a user who has no headset, is in `channel`, and has the badge `badge-of-NAME`.
    pub fn add_badge_user(&mut self, name: &str, channel: &str) {
        self.apply_change([
            Operation::add_user(name),
            Operation::join_channel(name, channel, false),
        ]);
        self.assign_badge(name, &format!("badge-of-{name}"));
    }

    /// Holds back the client's views until `receives_messages` is set again. A view in a datagram
    /// waits for its base, which here is a change to the user's own record.
    pub fn withhold_views(&mut self, client_index: usize) {
        self.clients[client_index].receives_messages = false;
        self.assign_badge(&format!("user-{client_index}"), "withheld");
    }

    pub fn assign_badge(&mut self, name: &str, badge: &str) {
        let hashes = self.control.get_state().badges.hash_assignments(b"key", [badge].into_iter());
        let change = Change::from_iter([ChangeBadge { user: name.into() }]);
        let command =
            ChangeCommand { badges: Some(hashes.unwrap().into()), ..ChangeCommand::new(&change) };
        self.control.submit(self.now, Request::new(badge, command));
        self.advance_millis(100);
    }

    /// Appends the client of a pooled device, and returns its index once it is attached.
    pub fn add_pooled_device(&mut self, label: &str) -> usize {
        let headset = HeadsetId(self.clients.len() as u32);
        self.apply_change([
            AddDevice { label: label.into(), site: None, id: None }.into(),
            AddHeadset { user: label.into(), headset: headset.0 }.into(),
        ]);
        let id = self.control.get_state().snapshot.find_user(label).unwrap().id;
        self.clients.push(self.create_client(id.0 as usize - 1, headset, SiteId(0)));
        self.advance_millis(1000);
        self.clients.len() - 1
    }

    /// Returns the clients that play a burst of `talker_index`.
    pub fn find_listeners(&mut self, talker_index: usize) -> Vec<usize> {
        let counts = Vec::from_iter(self.clients.iter().map(|client| client.iter_played().count()));
        let _refusal = self.clients[talker_index].engine.press_talk(self.now);
        self.advance_millis(200);
        self.clients[talker_index].engine.release_talk(self.now);
        self.advance_millis(200);
        (0..counts.len())
            .filter(|index| self.clients[*index].iter_played().count() > counts[*index])
            .collect()
    }

    pub fn submit_change(&mut self, operations: impl IntoIterator<Item = Operation>) {
        let request = Request::new(format!("{:?}", self.now), &operations.into_iter().collect());
        self.control.submit(self.now, request);
    }

    /// Returns once the change is in effect.
    pub fn apply_change(&mut self, operations: impl IntoIterator<Item = Operation>) {
        self.submit_change(operations);
        self.advance_millis(300);
        let outcome = self.last_outcome.take().unwrap();
        assert!(matches!(outcome, Outcome::Acknowledged(_)), "{outcome:?}");
    }

    /// Starts a relay with an empty disk.
    pub fn start_relay(&mut self, index: usize) {
        self.start_relay_on_disk(index, DiskState::default());
    }

    pub fn start_relay_on_disk(&mut self, index: usize, disk: DiskState) {
        self.relay_disks[index] = disk.clone();
        let node = NodeId(index as u32 + 2);
        let mut config = RelayConfig::new(node, SimulatedKeyring::new(Signer::Relay(node)));
        config.seed_controls.push((NodeId(1), Host::Control.get_address()));
        let seed = self.now.as_micros() + index as u64;
        self.relays[index] = Some(Relay::new(config, disk, seed, self.now));
    }

    pub fn close_control_connections(&mut self) {
        self.disconnect_host(Host::Control);
    }

    pub fn kill_relay(&mut self, index: usize) {
        self.relays[index] = None;
        self.disconnect_host(Host::Relay(index));
    }

    /// Submits the enrolment of a second headset for the user of `client_index`, and appends its
    /// client at once.
    pub fn start_second_headset(&mut self, client_index: usize) {
        self.submit_change(
            [AddHeadset { user: format!("user-{client_index}"), headset: 2 }.into()],
        );
        self.clients.push(self.create_client(client_index, HeadsetId(2), SiteId(0)));
    }

    /// Like `start_second_headset`, and returns once the client is attached.
    pub fn add_second_headset(&mut self, client_index: usize) {
        self.start_second_headset(client_index);
        self.advance_millis(2000);
    }

    /// Appends a client with a copy of the credentials of `client_index`.
    pub fn start_duplicate_client(&mut self, client_index: usize) {
        self.clients.push(self.create_client(client_index, HEADSET_ID, SiteId(0)));
    }

    pub fn restart_client(&mut self, index: usize) {
        let Identity::Headset { user, headset } = self.clients[index].identity else {
            unreachable!()
        };
        let config = self.build_config(user.0 as usize - 1, headset, self.clients[index].site);
        self.clients[index] =
            Client::new(config, self.clients[index].stored_state.clone(), self.now);
        self.disconnect_host(Host::Client(index));
    }

    pub fn get_primary_index(&self, client_index: usize) -> usize {
        self.clients[client_index].engine.get_status(self.now).primary.unwrap().0 as usize - 2
    }

    pub fn get_alarms(&self, client_index: usize) -> Vec<Cue> {
        self.clients[client_index].engine.get_status(self.now).alarms
    }

    pub fn use_reference_links(&mut self) {
        self.clients.iter_mut().for_each(|client| client.profile = create_reference_link());
    }

    pub fn set_link_state(&mut self, client_index: usize, state: LinkState) {
        let client = &mut self.clients[client_index];
        (client.uplink, client.downlink) = (state, state);
    }

    pub fn set_talk_mode(&mut self, client_index: usize, talk_mode: TalkMode) {
        self.clients[client_index].engine.set_talk_mode(self.now, talk_mode);
    }

    pub fn press_talk(&mut self, client_index: usize) {
        self.clients[client_index].engine.press_talk(self.now).unwrap();
    }

    pub fn send_burst(&mut self, duration_millis: u64) {
        self.press_talk(TALKER);
        self.finish_burst(duration_millis);
    }

    /// Releases the talker's button after `remaining_millis`, and lets the last frame play.
    pub fn finish_burst(&mut self, remaining_millis: u64) {
        self.advance_millis(remaining_millis);
        self.clients[TALKER].engine.release_talk(self.now);
        self.advance_millis(400);
    }

    pub fn clear_events(&mut self) {
        self.clients.iter_mut().for_each(|client| client.events.clear());
    }

    /// Returns the listener's mouth-to-ear delay for each frame that the talker captured, or `None`
    /// if it was not played whole. Panics if frames played out of order or twice.
    pub fn collect_delays(&self) -> Vec<Option<Duration>> {
        let mut play_times = BTreeMap::new();
        for (stamp, played_at) in self.clients[LISTENER].iter_played() {
            assert!(
                play_times.insert(stamp.get_id(), played_at).is_none(),
                "{stamp:?} played twice"
            );
        }
        for (_, event) in &self.clients[LISTENER].events {
            if let quayvox_headset::Event::FramePlayed { stamp, skipped_duration, .. } = event
                && !skipped_duration.is_zero()
            {
                play_times.remove(&stamp.get_id());
            }
        }
        let captured = self.clients[TALKER].iter_captured();
        let times: Vec<_> = captured
            .map(|(stamp, time)| (time, play_times.get(&stamp.get_id()).copied()))
            .collect();
        assert!(!times.is_empty(), "the talker captured no frame");
        assert!(
            times.iter().filter_map(|(_, played_at)| *played_at).is_sorted(),
            "frames played out of order"
        );
        times
            .iter()
            .map(|(captured_at, played_at)| Some((*played_at)? - *captured_at + DEVICE_DELAY))
            .collect()
    }

    pub fn count_missed_frames(&self, deadline: Duration) -> usize {
        self.collect_delays()
            .iter()
            .filter(|delay| delay.is_none_or(|delay| delay > deadline))
            .count()
    }
}
