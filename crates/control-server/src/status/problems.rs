//! The one list of problems that `ctl status`, the console and the metrics show.

use std::collections::BTreeSet;

use jiff::Timestamp;
use quayvox_api::types::{NodeHealth, NodeStatus, Problem, ProblemKind as Kind};
use quayvox_protocol::datagram::MAX_SUPERVISED_HEADSETS;
use quayvox_protocol::distribution::{KernelLimit, RelayHealth};
use quayvox_protocol::storage::DiskHealth;
use quayvox_routing::{NodeId, Role, SiteId};

use crate::archive_status::ArchiveStatus;
use crate::recordings::health::collect_recorder_problems;
use crate::state::NodeState;

/// In the whole cluster. One silent headset says nothing about the network.
const MIN_LOST_HEADSET_COUNT: u32 = 2;

/// Returns the critical problems first.
pub fn collect_problems(state: &NodeState, nodes: &[NodeStatus]) -> Vec<Problem> {
    let mut problems = Vec::new();
    let health = state.get_health();
    if !health.ready {
        let name = state.get_node_name(state.status.node);
        let message = format!("{name} refuses changes: {}.", health.message);
        problems.push(Problem::new(Kind::ChangesRefused, &name, message));
    }
    for node in nodes {
        check_node(state, node, &mut problems);
    }
    let sites = state.get_topology().sites.keys();
    let sites: Vec<_> = sites.filter_map(|site| SiteRelays::new(state, *site, nodes)).collect();
    let lost_count: u32 = sites.iter().map(SiteRelays::count_lost_headsets).sum();
    for site in &sites {
        site.check_relays(&mut problems);
        site.check_trunks(&mut problems);
        site.check_lines(&mut problems);
        site.check_quality(&mut problems);
        if lost_count >= MIN_LOST_HEADSET_COUNT {
            site.check_headsets(&mut problems);
        }
    }
    super::room_problems::check_rooms(state, &mut problems);
    super::unreached_relays::check_unreached_relays(state, &mut problems);
    // This remains of a headset outage once the relays have restarted.
    let has_sessions = nodes.iter().flat_map(|node| &node.load).any(|load| load.headset_count > 0);
    if !has_sessions
        && state
            .snapshot
            .users
            .values()
            .any(|user| !user.headsets.is_empty() && user.get_capabilities().is_enrollable)
    {
        let message = "Headsets are enrolled, but none is connected to a reachable relay.";
        problems.push(Problem::new(Kind::NoHeadsets, "cluster", message.into()));
    }
    crate::bridges::status::check_lines(state, &mut problems);
    check_supervision(state, &mut problems);
    super::emergency_problems::check_emergencies(state, &mut problems);
    let mut losses =
        Vec::from_iter(state.iter_recent_losses(state.clock.get_time().as_millisecond()));
    let mut listed = std::collections::BTreeSet::new();
    losses.retain(|loss| listed.insert(*loss));
    if !losses.is_empty() {
        let message = format!(
            "The cluster's control disks rolled back, and lost {}. Repeat each lost change; see \
             `quayvox ctl audit --administration`.",
            losses.join("; ")
        );
        problems.push(Problem::new(Kind::DataLost, "cluster", message));
    }
    problems.extend(crate::recordings::health::check_recorder_count(state));
    problems.extend(state.provider_sessions.find_problem());
    problems.extend(state.webhook_problems.load().iter().cloned());
    super::certificate_problems::check_certificates(state, &mut problems);
    for schedule in
        state.schedules.records.values().filter(|schedule| schedule.is_suspended(&state.principals))
    {
        let message = format!(
            "Scheduled change {:?} will not run, because {} has lost the rights for it. Keep or cancel it.",
            schedule.description, schedule.actor
        );
        problems.push(Problem::new(Kind::ScheduleSuspended, &schedule.id, message));
    }
    problems.sort_by_key(|problem| (problem.severity, problem.kind));
    problems
}

/// Returns whether a reachable node has a slow, damaged or failing disk, lacks a trunk to a running
/// relay, or has stopped applying changes.
pub fn is_node_degraded(state: &NodeState, node: NodeId) -> bool {
    get_disk_health(state, node) >= DiskHealth::Slow
        || is_archive_failing(state, node)
        || state.status.stalled_nodes.contains(&node)
        || !list_unreachable_peers(state, node).is_empty()
        || state.recorders.load().get(&node).is_some_and(|health| health.write_error.is_some())
}

fn is_archive_failing(state: &NodeState, node: NodeId) -> bool {
    (node == state.status.node && state.archive_status != ArchiveStatus::Healthy)
        || state.status.peers.iter().any(|peer| peer.node == node && peer.is_archive_failing)
}

fn get_disk_health(state: &NodeState, node: NodeId) -> DiskHealth {
    let peer = state.status.peers.iter().find(|peer| peer.node == node);
    match (peer, state.soft.get_relay_health(node)) {
        _ if node == state.status.node => state.status.disk_health,
        (Some(peer), _) => peer.disk_health,
        (_, Some(health)) if health.is_disk_failing => DiskHealth::Failing,
        (_, Some(health)) if health.has_found_disk_damage => {
            let is_current =
                state.soft.get_relay_report(node).is_some_and(|report| report.is_current);
            if is_current { DiskHealth::Repaired } else { DiskHealth::Damaged }
        }
        _ => DiskHealth::Healthy,
    }
}

/// Returns the names of the sites, and of its own site's relays, that `relay` has no trunk to.
/// Those that this control node does not reach either are a problem of their own.
fn list_unreachable_peers(state: &NodeState, relay: NodeId) -> BTreeSet<String> {
    let Some(health) = state.soft.get_relay_health(relay) else { return BTreeSet::new() };
    let is_reachable = |relay: &NodeId| state.soft.get_relay_report(*relay).is_some();
    let sites = health.unreachable_sites.iter().copied().map(SiteId).filter(|site| {
        state.get_topology().iter_site_relays(*site).any(|relay| is_reachable(&relay.id))
    });
    let relays = health.unreachable_site_relays.iter().copied().map(NodeId).filter(is_reachable);
    let site_names = sites.map(|site| state.get_site_name(site));
    site_names.chain(relays.map(|relay| state.get_node_name(relay))).collect()
}

fn check_node(state: &NodeState, node: &NodeStatus, problems: &mut Vec<Problem>) {
    let NodeStatus { name, site, .. } = node;
    let mut add_problem = |kind, predicate: &str| {
        problems.push(Problem::new(kind, name, format!("{name} at {site} {predicate}.")));
    };
    match node.health {
        NodeHealth::Unreachable => add_problem(Kind::NodeUnreachable, "is unreachable"),
        NodeHealth::Recovering => add_problem(Kind::NodeRecovering, "has not caught up yet"),
        NodeHealth::Forked => add_problem(Kind::Forked, "was offered two histories of the routes"),
        _ if state.status.stalled_nodes.contains(&node.id) => add_problem(
            Kind::NodeStalled,
            "has stopped applying changes; check its log and its network",
        ),
        NodeHealth::Healthy | NodeHealth::Draining | NodeHealth::Degraded => {}
    }
    match get_disk_health(state, node.id) {
        DiskHealth::Healthy => {}
        DiskHealth::Repaired => {
            add_problem(Kind::DiskRepaired, "has replaced damaged data; check its disk")
        }
        DiskHealth::Slow => add_problem(Kind::DiskSlow, "has a slow disk"),
        DiskHealth::Damaged => add_problem(Kind::DiskDamaged, "found damaged data on its disk"),
        DiskHealth::Failing => {
            let error = state.status.disk_error.as_ref().filter(|_| node.id == state.status.node);
            let cause = error.map(|error| format!(" ({error})")).unwrap_or_default();
            add_problem(Kind::DiskFailing, &format!("cannot write its disk{cause}"));
        }
    }
    if is_archive_failing(state, node.id) {
        add_problem(
            Kind::ArchiveFailing,
            "cannot write data_dir/audit-archive, and will refuse changes; check its log",
        );
    }
    if let Some(health) = state.soft.get_relay_health(node.id) {
        if health.is_overloaded {
            add_problem(
                Kind::RelayOverloaded,
                "is overloaded; give it more workers, or its site more active relays",
            );
        } else if health.wakes_late {
            add_problem(
                Kind::RelayWakesLate,
                "wakes too late for speech; check its host's load and its real-time priority",
            );
        }
        let limits = Vec::from_iter(health.kernel_limits().map(KernelLimit::describe));
        if !limits.is_empty() {
            add_problem(Kind::KernelLimit, &limits.join(". It "));
        }
    }
    for (kind, predicate) in collect_recorder_problems(state, node.id) {
        add_problem(kind, &predicate);
    }
    if let Some(address) = state.soft.find_duplicate(node.id) {
        add_problem(
            Kind::DuplicateRelay,
            &format!("has a copy at {address}, which is refused; stop that process"),
        );
    }
    if let Some(skew_ms) = state.clock.get_skew_ms(node.id) {
        let skew = jiff::SignedDuration::from_secs((skew_ms.saturating_abs() / 500 + 1) / 2);
        let direction = if skew_ms > 0 { "ahead of" } else { "behind" };
        add_problem(
            Kind::ClockSkew,
            &format!("has a clock that is {skew:#} {direction} the cluster's"),
        );
    }
    if node.id == state.status.node && state.status.has_disputed_routes {
        add_problem(Kind::Forked, "and another control node hold different routes for one version");
    }
}

fn check_supervision(state: &NodeState, problems: &mut Vec<Problem>) {
    for channel in state.snapshot.channels.values().filter(|channel| channel.safety_critical) {
        let sessions = channel.listeners.iter().flat_map(|user| state.soft.iter_sessions(*user));
        let count =
            BTreeSet::from_iter(sessions.map(|session| (session.user, session.headset))).len();
        if count > MAX_SUPERVISED_HEADSETS {
            let message = format!(
                "{} is not fully supervised: it has {count} headsets online, and the limit is \
                 {MAX_SUPERVISED_HEADSETS}. Between bursts, its members get only presence and link alarms.",
                channel.name
            );
            problems.push(Problem::new(Kind::Unsupervised, &channel.name, message));
        }
    }
}

struct SiteRelays<'a> {
    state: &'a NodeState,
    id: SiteId,
    name: String,
    reachable: Vec<&'a NodeStatus>,
}

impl<'a> SiteRelays<'a> {
    /// Returns `None` for a site that has no relay.
    fn new(state: &'a NodeState, id: SiteId, nodes: &'a [NodeStatus]) -> Option<Self> {
        let name = state.get_site_name(id);
        let mut relays =
            nodes.iter().filter(|node| node.role == Role::Relay && node.site == name).peekable();
        relays.peek()?;
        let reachable = relays.filter(|node| node.health != NodeHealth::Unreachable).collect();
        Some(Self { state, id, name, reachable })
    }

    /// Omits draining relays, which are expected to lose their headsets.
    fn iter_health(&self) -> impl Iterator<Item = (&NodeStatus, &RelayHealth)> {
        let serving = self.reachable.iter().filter(|node| node.health != NodeHealth::Draining);
        serving.filter_map(|node| Some((*node, self.state.soft.get_relay_health(node.id)?)))
    }

    fn count_lost_headsets(&self) -> u32 {
        self.iter_health().map(|(_, health)| health.lost_headset_count).max().unwrap_or(0)
    }

    fn check_relays(&self, problems: &mut Vec<Problem>) {
        let name = &self.name;
        let serving = self.reachable.iter().filter(|node| node.health != NodeHealth::Draining);
        if self.reachable.is_empty() {
            let message = format!(
                "No relay of {name} is reachable. People there may have no speech, and their \
                 presence and emergencies may be missing here."
            );
            problems.push(Problem::new(Kind::SiteUnreachable, name, message));
        } else if serving.count() < 2 {
            let message =
                format!("{name} has no standby relay: one more failure interrupts speech.");
            problems.push(Problem::new(Kind::NoRedundancy, name, message));
        }
    }

    fn check_headsets(&self, problems: &mut Vec<Problem>) {
        let (isolated, others): (Vec<_>, Vec<_>) =
            self.iter_health().partition(|(_, health)| health.lost_headset_count > 0);
        if others.iter().any(|(_, health)| health.has_reachable_headsets) {
            problems.extend(isolated.iter().map(|(NodeStatus { name, site, .. }, _)| {
                let message = format!(
                    "Most headsets of {name} at {site} no longer reach it. Another relay has headsets."
                );
                Problem::new(Kind::RelayLostHeadsets, name, message)
            }));
        } else if !isolated.is_empty() {
            let (name, lost_count) = (&self.name, self.count_lost_headsets());
            let message = format!(
                "Headsets do not reach the relays of {name}: {lost_count} went silent together. \
                 Check its Wi-Fi and firewall."
            );
            problems.push(Problem::new(Kind::HeadsetsUnreachable, name, message));
        }
    }

    fn check_quality(&self, problems: &mut Vec<Problem>) {
        if let Some(percent) = self.state.soft.quality.find_current_miss(self.id, Timestamp::now())
        {
            let name = &self.name;
            let message =
                format!("Only {percent:.1}% of speech was on time at {name} in the last minute.");
            problems.push(Problem::new(Kind::LateSpeech, name, message));
        }
    }

    fn check_lines(&self, problems: &mut Vec<Problem>) {
        let collect_ids = |select: fn(&RelayHealth) -> &[u32]| {
            BTreeSet::from_iter(self.iter_health().flat_map(|(_, health)| select(health)).copied())
        };
        let full = collect_ids(|health| &health.full_sites);
        let limited = &collect_ids(|health| &health.limited_sites) - &full;
        let find_site = |relay| Some(self.state.get_topology().nodes.get(&NodeId(relay))?.site.0);
        let mut bypassed: BTreeSet<_> = collect_ids(|health| &health.bypassed_relays)
            .into_iter()
            .filter_map(find_site)
            .collect();
        let name = &self.name;
        let describe_line = |sites: &BTreeSet<u32>, predicate: &str| {
            let names =
                Vec::from_iter(sites.iter().map(|site| self.state.get_site_name(SiteId(*site))));
            (!names.is_empty())
                .then(|| format!("The line from {name} to {} {predicate}.", names.join(", ")))
        };
        let split = bypassed.remove(&self.id.0).then(|| {
            format!("Relays of {name} reach each other only by a detour. Check its network.")
        });
        for (kind, sentences) in [
            (
                Kind::LineFull,
                [describe_line(&full, "is full: some talkers are not heard there"), None],
            ),
            (
                Kind::LineLimited,
                [
                    describe_line(
                        &limited,
                        "is nearly full: speech crosses it with no second copy",
                    ),
                    None,
                ],
            ),
            (
                Kind::LineBypassed,
                [describe_line(&bypassed, "is cut: speech takes a detour"), split],
            ),
        ] {
            let sentences = Vec::from_iter(sentences.into_iter().flatten());
            problems.extend(
                (!sentences.is_empty()).then(|| Problem::new(kind, name, sentences.join(" "))),
            );
        }
    }

    fn check_trunks(&self, problems: &mut Vec<Problem>) {
        let join_names = |names: &BTreeSet<String>| Vec::from_iter(names.clone()).join(", ");
        let peers = self.reachable.iter().map(|node| list_unreachable_peers(self.state, node.id));
        let peers: Vec<_> = peers.collect();
        let common = peers.iter().cloned().reduce(|left, right| &left & &right).unwrap_or_default();
        if !common.is_empty() {
            let message = format!(
                "No trunk carries speech from {} to {}. Check the line between the sites.",
                self.name,
                join_names(&common)
            );
            problems.push(Problem::new(Kind::SitesDisconnected, &self.name, message));
        }
        for (NodeStatus { name, site, .. }, peers) in self.reachable.iter().zip(&peers) {
            if *peers != common {
                let peers = join_names(&(peers - &common));
                let message = format!("{name} at {site} has no trunk to {peers}.");
                problems.push(Problem::new(Kind::TrunkDown, name, message));
            }
        }
    }
}
