//! Starts and ends evacuations, commits what relays report about them, and answers relays from the
//! log. Only the commit needs a majority. See `journal/roll-call.md`.

mod expected_headsets;
mod message_sender;

use std::collections::BTreeMap;
use std::time::Duration;

use quayvox_protocol::distribution::{ControlToRelay, RelayToControl};
use quayvox_protocol::evacuation::{
    Evacuation, EvacuationId, EvacuationOrder, EvacuationTable, RollCall, RollCallEntry,
    RollCallKey,
};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{NodeId, SiteId, UserId};

use self::message_sender::MessageSender;
use crate::{
    Command, Control, EvacuationLog, EvacuationUpdate, EvacuationUpdates, Mark, Request, RequestId,
    RollCallRow,
};

/// After it, a caller's order that neither a relay nor the log has is dropped. The caller has had an
/// error by then, and an evacuation must not start long after it was asked for.
const ORDER_TIMEOUT: Duration = Duration::from_secs(3);
/// Between two commits of rows, and between two searches for unlisted headsets.
const BATCH_INTERVAL: Duration = Duration::from_millis(500);
/// The leader has normally had the same reports, so a follower waits this long for its commit.
const FOLLOWER_COMMIT_DELAY: Duration = Duration::from_secs(3);
const MAX_BATCH_ROW_COUNT: usize = 5000;

/// What a caller of the API asks for. The shell has checked that caller's right.
#[derive(Clone, Debug)]
pub enum EvacuationRequest {
    /// Has no effect if `id` is known, or while an evacuation that outranks or equals it is active.
    Start {
        id: EvacuationId,
        is_drill: bool,
    },
    /// Has no effect on those that are unknown or have ended.
    End {
        ids: Vec<EvacuationId>,
        request_digest: Option<u64>,
    },
    Mark {
        id: EvacuationId,
        marks: Vec<Mark>,
    },
}

/// The shell passes it each relay message and response, and calls `synchronize` after any input.
/// Each pair of times is the monotonic time and the Unix time in milliseconds.
pub struct EvacuationRecorder {
    /// The log, merged with what relays have stored.
    known: EvacuationLog,
    /// The log at the previous `synchronize`.
    previous_log: EvacuationLog,
    /// Since when `known` has been ahead of the log: for a row, or with no key, for the start or end.
    unlogged: BTreeMap<(EvacuationId, Option<RollCallKey>), LocalTime>,
    /// The callers' orders, each with its deadline.
    orders: Vec<(LocalTime, EvacuationUpdate)>,
    message_sender: MessageSender,
    /// For each active evacuation, when to search for unlisted headsets again.
    search_times: BTreeMap<EvacuationId, LocalTime>,
    next_batch_at: LocalTime,
    was_ready: bool,
    pending_request: Option<RequestId>,
    next_key: u64,
}

impl EvacuationRecorder {
    /// `seed` must differ at each start.
    pub fn new(seed: u64) -> Self {
        Self {
            known: EvacuationLog::default(),
            previous_log: EvacuationLog::default(),
            unlogged: BTreeMap::new(),
            orders: Vec::new(),
            message_sender: MessageSender::default(),
            search_times: BTreeMap::new(),
            next_batch_at: LocalTime::default(),
            was_ready: false,
            pending_request: None,
            next_key: seed,
        }
    }

    /// Has each order once a relay or the log has it.
    pub fn get_known(&self) -> &EvacuationLog {
        &self.known
    }

    pub fn submit_request(
        &mut self,
        control: &mut Control,
        (now, time_ms): (LocalTime, i64),
        actor: &str,
        request: EvacuationRequest,
    ) {
        let mut order = EvacuationOrder::new(actor, None, time_ms);
        let keyring = control.get_keyring();
        let updates = match request {
            EvacuationRequest::Start { id, is_drill } => {
                let records = self.known.collect_site_records(SiteId(id.site));
                let known = records.iter().map(|record| &record.evacuation);
                let ordered = self.orders.iter().map(|(_, update)| &update.evacuation);
                let ordered = ordered.filter(|other| {
                    other.id.site == id.site && self.known.get_record(other.id).is_none()
                });
                let table = EvacuationTable::from_iter(known.chain(ordered).cloned());
                let is_needed = table.get_evacuation(id).is_none()
                    && table.iter_active().all(|active| active.is_drill && !is_drill);
                let start =
                    is_needed.then(|| table.create_evacuation(id, is_drill, order, keyring));
                Vec::from_iter(start.map(|start| build_update(control, start)))
            }
            EvacuationRequest::End { ids, request_digest } => {
                order.request_digest = request_digest;
                let records = ids.into_iter().filter_map(|id| self.known.get_record(id));
                let active = records.filter(|record| record.evacuation.is_active());
                let ends = active.map(|record| record.evacuation.sign_end(order.clone(), keyring));
                ends.map(|end| build_update(control, end)).collect()
            }
            EvacuationRequest::Mark { id, marks } => {
                let entries = marks.into_iter().map(|mark| mark.build_entry(actor, time_ms));
                Vec::from_iter(self.build_row_update(control, id, entries))
            }
        };
        for update in updates {
            build_messages(&update).for_each(|message| control.broadcast_to_relays(message));
            self.orders.push((now + ORDER_TIMEOUT, update));
            self.next_batch_at = now;
        }
    }

    pub fn handle_relay_message(
        &mut self,
        control: &mut Control,
        now: LocalTime,
        relay: NodeId,
        message: &RelayToControl,
    ) {
        match message {
            RelayToControl::Evacuations(offers) => {
                let answers = offers.evacuations.iter();
                let answers = answers.filter_map(|offer| self.merge_offer(control, now, offer));
                let answers = Vec::from_iter(answers);
                if !answers.is_empty() {
                    let message = ControlToRelay::Evacuations(answers.into_iter().collect());
                    control.send_to_relay(relay, message);
                }
            }
            RelayToControl::RollCall(RollCall { id, entries }) => {
                self.merge_entries(control, now, *id, entries.iter().cloned());
            }
            RelayToControl::Status(report) => {
                self.message_sender.handle_report(control, now, relay, report);
            }
            // The relay has just connected.
            RelayToControl::Sessions(reports) if reports.is_complete => {
                self.message_sender.remove_relay(relay);
                let orders = self.orders.iter().flat_map(|(_, update)| build_messages(update));
                for message in self.build_active_message(control).into_iter().chain(orders) {
                    control.send_to_relay(relay, message);
                }
            }
            _ => {}
        }
    }

    /// Returns whether `id` is a request of this recorder.
    pub fn handle_response(&mut self, id: RequestId) -> bool {
        self.pending_request.take_if(|pending| *pending == id).is_some()
    }

    /// `find_bssid` returns the last access point of a certificate's subject at a site.
    pub fn synchronize(
        &mut self,
        control: &mut Control,
        (now, time_ms): (LocalTime, i64),
        find_bssid: impl Fn(UserId, SiteId) -> Option<u64>,
    ) {
        self.merge_log_changes(control);
        if !std::mem::replace(&mut self.was_ready, control.is_ready())
            && let Some(message) = self.build_active_message(control).filter(|_| self.was_ready)
        {
            control.broadcast_to_relays(message);
        }
        self.orders.retain(|(deadline, _)| now < *deadline);
        // A new evacuation's first status must not be empty.
        let known = self.known.clone();
        let mut due_times = BTreeMap::new();
        for record in known.iter_active() {
            let id = record.evacuation.id;
            let due_at = self.search_times.get(&id).copied().filter(|due_at| now < *due_at);
            if due_at.is_none() {
                let entries = expected_headsets::collect_unlisted(
                    control,
                    (now, time_ms),
                    record,
                    &find_bssid,
                );
                self.merge_entries(control, now, id, entries.into_iter());
            }
            due_times.insert(id, due_at.unwrap_or(now + BATCH_INTERVAL));
        }
        self.search_times = due_times;
        if self.next_batch_at <= now && self.pending_request.is_none() && control.is_ready() {
            self.next_batch_at = now + BATCH_INTERVAL;
            self.commit_batch(control, now, time_ms);
        }
    }

    /// A node that is not ready may have an old log, which lacks an end.
    fn build_active_message(&self, control: &Control) -> Option<ControlToRelay> {
        let active = self.known.iter_active().map(|record| record.evacuation.clone());
        let active =
            Vec::from_iter(active.filter(|active| control.is_ready() || !active.is_logged));
        (!active.is_empty()).then(|| ControlToRelay::Evacuations(active.into_iter().collect()))
    }

    /// Returns this node's copy, if it is later than `offer`.
    fn merge_offer(
        &mut self,
        control: &Control,
        now: LocalTime,
        offer: &Evacuation,
    ) -> Option<Evacuation> {
        let known = self.known.get_record(offer.id).map(|record| &record.evacuation);
        if let Some(known) = known.filter(|known| offer.is_active() || !known.is_active()) {
            let get_progress = |copy: &Evacuation| (!copy.is_active(), copy.is_logged);
            return (get_progress(known) > get_progress(offer)).then(|| known.clone());
        }
        if offer.verify_orders(control.get_keyring(), |_| true) {
            self.known.merge_update(&build_update(control, offer.clone()), false);
            self.unlogged.entry((offer.id, None)).or_insert(now);
            self.next_batch_at = now;
        }
        None
    }

    fn build_row_update(
        &self,
        control: &Control,
        id: EvacuationId,
        entries: impl Iterator<Item = RollCallEntry>,
    ) -> Option<EvacuationUpdate> {
        let (record, snapshot) = (self.known.get_record(id)?, &control.get_state().snapshot);
        let rows = entries.map(|entry| record.build_row(entry, snapshot));
        let rows = Vec::from_iter(rows.filter(|row| !record.covers_row(row)));
        (!rows.is_empty()).then(|| record.build_update(rows))
    }

    fn merge_entries(
        &mut self,
        control: &Control,
        now: LocalTime,
        id: EvacuationId,
        entries: impl Iterator<Item = RollCallEntry>,
    ) {
        let Some(update) = self.build_row_update(control, id, entries) else { return };
        for row in &update.rows {
            self.unlogged.entry((id, Some(row.entry.get_key()))).or_insert(now);
        }
        self.known.merge_update(&update, false);
    }

    fn merge_log_changes(&mut self, control: &mut Control) {
        let log = control.get_state().evacuations.clone();
        let previous = std::mem::replace(&mut self.previous_log, log.clone());
        for record in log.iter_changes(&previous) {
            let (id, older) = (record.evacuation.id, previous.get_record(record.evacuation.id));
            self.known.merge_update(&record.build_update(record.collect_changed_rows(older)), true);
            if older.is_none_or(|older| older.evacuation != record.evacuation)
                && control.is_ready()
                && let Some(known) = self.known.get_record(id)
            {
                let copies = [known.evacuation.clone()].into_iter().collect();
                control.broadcast_to_relays(ControlToRelay::Evacuations(copies));
            }
        }
    }

    fn commit_batch(&mut self, control: &mut Control, now: LocalTime, time_ms: i64) {
        let (known, log) = (&self.known, &self.previous_log);
        self.unlogged.retain(|(id, key), _| match (known.get_record(*id), key) {
            (None, _) => false,
            (Some(record), None) => !record.evacuation.is_logged,
            (Some(record), Some(key)) => record.rows.get(key).is_some_and(|row| {
                log.get_record(*id).is_none_or(|logged| !logged.covers_row(row))
            }),
        });
        let delay = if control.is_leader() { Duration::ZERO } else { FOLLOWER_COMMIT_DELAY };
        let mut batch = BTreeMap::new();
        let due = self.unlogged.iter().filter(|(_, since)| **since + delay <= now);
        let (rows, starts_and_ends): (Vec<_>, Vec<_>) =
            due.map(|(key, _)| key).partition(|(_, key)| key.is_some());
        for (id, key) in starts_and_ends.into_iter().chain(rows).take(MAX_BATCH_ROW_COUNT) {
            let record = known.get_record(id).expect("the others were removed");
            let update = batch.entry(id).or_insert_with(|| record.build_update(Vec::new()));
            update.rows.extend(key.map(|key| RollCallRow::clone(&record.rows[&key])));
        }
        let mut updates = Vec::from_iter(batch.into_values());
        updates.sort_by_key(|update| update.evacuation.serial);
        let orders = self.orders.iter().map(|(_, update)| update);
        updates.extend(orders.filter(|update| !is_logged(log, update)).cloned());
        if !updates.is_empty() {
            self.next_key = self.next_key.wrapping_add(1);
            let command = Command::RecordEvacuations(EvacuationUpdates { updates });
            let request = Request::new(format!("evacuations-{:016x}", self.next_key), command);
            self.pending_request = Some(control.submit(now, Request { time_ms, ..request }));
        }
    }
}

fn is_logged(log: &EvacuationLog, update: &EvacuationUpdate) -> bool {
    log.get_record(update.evacuation.id).is_some_and(|record| {
        (update.evacuation.is_active() || !record.evacuation.is_active())
            && update.rows.iter().all(|row| record.covers_row(row))
    })
}

fn build_update(control: &Control, evacuation: Evacuation) -> EvacuationUpdate {
    let site = control.get_state().snapshot.topology.sites.get(&evacuation.get_site());
    let site_name = site.map(|site| site.name.to_string()).unwrap_or_default();
    EvacuationUpdate { evacuation, site_name, rows: Vec::new() }
}

/// Yields the messages that give a relay `update`.
fn build_messages(update: &EvacuationUpdate) -> impl Iterator<Item = ControlToRelay> + use<> {
    let EvacuationUpdate { evacuation, rows, .. } = update;
    let entries = Vec::from_iter(rows.iter().map(|row| row.entry.clone()));
    let roll_call = (!entries.is_empty()).then_some(RollCall { id: evacuation.id, entries });
    let evacuations = ControlToRelay::Evacuations([evacuation.clone()].into_iter().collect());
    [evacuations].into_iter().chain(roll_call.map(ControlToRelay::RollCall))
}
