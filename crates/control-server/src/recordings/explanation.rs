//! What a listener really played of a talker, around one instant.

use std::time::Duration;

use jiff::tz::Offset;
use quayvox_evidence::*;
use quayvox_protocol::recording::EvidenceLevel;
use quayvox_routing::{Role, Snapshot, User, UserId};
use tokio::task::block_in_place;

use super::narrator::{Narrator, collect_incomplete_sites, get_route};
use super::route_history::has_lost_changes;
use super::route_window::{RouteWindow, WINDOW_S, collect_used_revisions};
use super::{Answers, RecorderClient};
use crate::analysis::audit_format::describe_record;
use crate::http::HttpResult;
use crate::state::NodeState;

const MAX_BURST_COUNT: usize = 5;
/// Below the default timeout of a client.
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

/// The routes and records of a talker and a listener around `time_ms`.
pub struct PairEvidence {
    /// The routes that their relays used.
    pub snapshot: Snapshot,
    users: [User; 2],
    time_ms: i64,
    window: RouteWindow,
    answers: Answers,
    /// Sentences about relays whose routes differed from the audit log's.
    delays: Vec<String>,
    has_recorder: bool,
    has_lost_changes: bool,
}

impl PairEvidence {
    /// `logged` is the audit log's snapshot at `time_ms`.
    pub async fn fetch_records(
        recorders: &RecorderClient,
        topology: &quayvox_routing::Topology,
        state: &NodeState,
        logged: &Snapshot,
        users: [UserId; 2],
        time_ms: i64,
    ) -> HttpResult<Self> {
        let ids = users.map(|id| logged.get_acting_user(id));
        let fetch_window = async |snapshot: &Snapshot| {
            let window =
                block_in_place(|| RouteWindow::from_audit_log(state, snapshot, ids, time_ms));
            let mut answers = recorders
                .collect_answers(topology, window.build_query(state, ids), QUERY_TIMEOUT)
                .await?;
            super::route_history::drop_foreign_records(
                state,
                &(time_ms..time_ms + 1),
                &mut answers,
            );
            HttpResult::Ok((window, answers))
        };
        let (mut window, mut answers) = fetch_window(logged).await?;
        let mut used = collect_used_revisions(&answers.evidence.coverage, time_ms);
        if used.iter().any(|used| used.has_user) {
            used.retain(|used| used.has_user);
        }
        let newest =
            used.iter().map(|used| used.revision).max().filter(|newest| *newest < logged.revision);
        let earlier = newest.and_then(|newest| {
            block_in_place(|| state.snapshot_cache.rebuild_snapshot(state, newest))
        });
        if let Some(earlier) = &earlier {
            (window, answers) = fetch_window(earlier).await?;
        }
        let delays =
            used.iter().filter(|used| used.revision < logged.revision).filter_map(|used| {
                let (name, version) =
                    (&logged.topology.nodes.get(&used.relay)?.name, used.revision.version);
                Some(format!(
                    "Version {} had not reached {name}, which still used version {version}.",
                    logged.revision.version
                ))
            });
        Ok(Self {
            snapshot: earlier.unwrap_or(logged.clone()),
            users: ids.map(|id| User::clone(&logged.users[&id])),
            time_ms,
            window,
            has_lost_changes: has_lost_changes(
                state,
                &answers.evidence.coverage,
                &(time_ms..time_ms + 1),
            ),
            answers,
            delays: delays.collect(),
            has_recorder: topology.iter_nodes(Role::Recorder).next().is_some(),
        })
    }

    /// Returns sentences, the nearest burst first.
    pub fn explain_receipts(&self, state: &NodeState, utc_offset: Offset) -> Vec<String> {
        let narrator = Narrator::new(
            state,
            &self.answers.evidence,
            self.window.topologies.iter().map(|(topology, held)| (&**topology, held.clone())),
            &self.window.interval,
            utc_offset,
        );
        let mut sentences = if !self.has_recorder {
            vec!["There is no receipt, because the cluster has no recorder.".into()]
        } else if self.answers.answer_count == 0 {
            vec!["No receipt can be read, because no recorder answers.".into()]
        } else {
            let mut sentences = self.describe_bursts(state, &narrator);
            sentences.extend(
                self.users.iter().filter_map(|user| self.describe_presence(user, &narrator)),
            );
            sentences
        };
        sentences.extend(
            self.delays
                .iter()
                .filter(|_| !self.has_lost_changes)
                .cloned()
                .chain(self.describe_changes(&narrator)),
        );
        sentences.extend(self.has_lost_changes.then(|| {
            "The audit log does not date changes that the relays had applied, so another version held then.".into()
        }));
        sentences.extend(self.answers.warnings.iter().cloned());
        sentences.dedup();
        sentences
    }

    fn describe_bursts(&self, state: &NodeState, narrator: &Narrator) -> Vec<String> {
        let [talker, listener] = &self.users;
        let get_distance_ms = |burst: &Burst| {
            let interval = burst.get_interval();
            (interval.start - self.time_ms).max(self.time_ms - interval.end).max(0)
        };
        let mut bursts = assemble_bursts(&self.answers.evidence);
        bursts.retain(|burst| {
            burst.source.talker == talker.id.0
                && talker.id != listener.id
                && !self.window.are_added_after(burst.get_interval().end)[0]
                && get_distance_ms(burst) <= WINDOW_S * 1000
        });
        if bursts.is_empty() {
            return vec![self.describe_absence(state)];
        }
        bursts.sort_by_key(get_distance_ms);
        bursts
            .iter()
            .take(MAX_BURST_COUNT)
            .map(|burst| self.describe_burst(burst, narrator))
            .collect()
    }

    fn describe_burst(&self, burst: &Burst, narrator: &Narrator) -> String {
        let ([talker, listener], id) = (&self.users, get_route(burst).channel);
        let (talker_name, listener_name) = (&talker.name, &listener.name);
        let channel = self.snapshot.channels.get(&id).or(self.window.channels.get(&id));
        let channel = channel.map_or("an emergency", |channel| &channel.name);
        // The audit log does not date the routes of a relay that lagged.
        let may_be_heard = id.is_alert()
            || self.has_lost_changes
            || burst.count_played(listener.id.0).is_some()
            || self.window.hears_channel(id, &burst.get_interval())
            || !self.delays.is_empty() && self.window.heard_channels.contains(&id);
        if !may_be_heard || self.window.are_added_after(burst.get_interval().end)[1] {
            let time = narrator.format_time(burst.start_ms);
            if let Some(holder) = self.window.find_holder_name(&burst.get_interval()) {
                return format!(
                    "At {time}, {talker_name} spoke in {channel}, and {holder} held {listener_name} during that burst; its receipt is under {holder}."
                );
            }
            return format!(
                "At {time}, {talker_name} spoke in {channel}, which was not routed to {listener_name}."
            );
        }
        let text = narrator.describe_listener(burst, listener.id, String::new()).text;
        let mut sentence = format!("In {channel}, {listener_name}'s headset {text}.");
        let outage = narrator.describe_outage(talker.id, &burst.get_interval());
        if !outage.is_empty() {
            sentence +=
                &format!(" {talker_name}'s headset sent {} frames{outage}.", burst.frame_count);
        }
        sentence
    }

    /// Says what follows from finding no burst of the talker.
    fn describe_absence(&self, state: &NodeState) -> String {
        let talker = &self.users[0];
        let channels = self.window.channels.values();
        let (evidenced, unevidenced): (Vec<_>, Vec<_>) = channels.partition(|channel| {
            let patched =
                channel.patches.iter().filter_map(|link| self.snapshot.channels.get(&link.channel));
            patched
                .chain([*channel])
                .any(|reached| EvidenceLevel::from_channel(reached) > EvidenceLevel::Nothing)
        });
        if !evidenced.iter().any(|channel| self.window.heard_channels.contains(&channel.id)) {
            return "There is no receipt: only safety-critical and recorded channels have them."
                .into();
        }
        let (name, instant) = (&talker.name, self.time_ms - 1000..self.time_ms + 1);
        let sites = collect_incomplete_sites(
            state,
            &self.snapshot.topology,
            &self.answers.evidence,
            &instant,
        );
        if !sites.is_empty() {
            let sites = Vec::from_iter(sites).join(", ");
            return format!(
                "No receipt was found, and whether {name} spoke is not known: the records of {sites} are missing."
            );
        }
        let mut sentence =
            format!("There is no receipt, and no stored burst of {name} within {WINDOW_S} s.");
        let unevidenced =
            unevidenced.iter().filter(|channel| channel.get_speak_right(talker.id).is_some());
        let names = Vec::from_iter(
            unevidenced.map(|channel| if channel.id.is_call() { "a call" } else { &*channel.name }),
        );
        if !names.is_empty() {
            sentence += &format!(
                " {name} may have spoken in {}, of which nothing is stored.",
                names.join(" or ")
            );
        }
        sentence
    }

    fn describe_presence(&self, user: &User, narrator: &Narrator) -> Option<String> {
        let (name, second) = (&user.name, self.time_ms..self.time_ms + 1000);
        let outage = narrator.describe_outage(user.id, &second);
        let mut coverage = self.answers.evidence.coverage.iter();
        if !outage.is_empty() {
            Some(format!("{name}'s headset was offline{outage}."))
        } else if is_locked_out(&self.answers.evidence.coverage, user.id.0, self.time_ms) {
            Some(format!("{name}'s pooled device was locked."))
        } else if coverage
            .any(|coverage| collect_heard_users(coverage, &second).contains(&user.id.0))
        {
            None
        } else if narrator.presence_holes.iter().any(|hole| hole.contains(&self.time_ms)) {
            Some(format!(
                "Whether {name}'s headset was online is not known, because records are missing."
            ))
        } else {
            Some(format!("{name}'s headset was offline; no relay heard it."))
        }
    }

    fn describe_changes(&self, narrator: &Narrator) -> impl Iterator<Item = String> {
        self.window.changes.iter().filter_map(|(transition, routes)| {
            let [before, after] = routes.each_ref().map(|names| match names.is_empty() {
                true => "not routed".into(),
                false => format!("routed in {}", names.join(", ")),
            });
            let cause = match &transition.record {
                Some(record) if record.is_recovered() => return None,
                Some(record) => {
                    format!("{} ({})", record.actor, describe_record(record, 0, |_| true)?.summary)
                }
                None => "a restore".into(),
            };
            let time = narrator.format_time(transition.time_ms);
            let is_in_same_second = transition.time_ms > self.time_ms
                && transition.time_ms / 1000 == self.time_ms / 1000;
            let prefix = if is_in_same_second { "Later in the same second, at" } else { "At" };
            Some(format!("{prefix} {time}, {cause} changed them from {before} to {after}."))
        })
    }
}
