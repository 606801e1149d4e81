//! The lines, as the threads of calls and radios see them: it gives each call a slot and a headset.

mod call;
mod evacuation;
mod headset;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

pub use call::{EndReason, LineHeadset, LineState};
pub use evacuation::EvacuationRepeater;
pub(crate) use headset::SlotHeadset;
use quayvox_api::types::{BridgeReport, DirectoryLine, DirectorySlot, LineDirectory};
use quayvox_node::{Clock, Waker};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{LineCall, NodeId, Radio, Role, UserId, sanitize_caller_text};

use crate::store::SlotCredentials;

/// The routes may still come to show a call for this long after its end.
const SLOT_REUSE_DELAY: Duration = Duration::from_millis(500);
const POWER_OFF_TIMEOUT: Duration = Duration::from_secs(2);

/// As the PBX states them; either may be empty.
#[derive(Clone, Debug, Default)]
pub struct Caller {
    pub number: String,
    pub name: String,
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("no line has that extension")]
    UnknownExtension,
    #[error("the line is at its limit of calls")]
    Busy,
    #[error("{0}")]
    Unavailable(String),
}

/// A number that a dispatcher or an emergency has told this bridge to dial.
pub struct Dial {
    pub number: String,
    /// Call [`LineHeadset::mark_answered`] on the answer, or else [`LineHeadset::close`].
    pub headset: LineHeadset,
}

#[derive(Default)]
pub(crate) struct State {
    pub directory: Arc<LineDirectory>,
    pub credentials: BTreeMap<UserId, SlotCredentials>,
    pub is_draining: bool,
    /// The slots that the other bridges use.
    pub peer_slots: BTreeSet<UserId>,
    pub accepted_call_count: u64,
    pub refused_call_count: u64,
    calls: BTreeMap<UserId, LineCall>,
    dialling_users: BTreeSet<UserId>,
    reuse_times: BTreeMap<UserId, LocalTime>,
    queued_dials: VecDeque<UserId>,
    /// The ids of the directory's outgoing calls that have been queued or refused.
    handled_dials: BTreeSet<u32>,
    dial_failures: BTreeMap<String, String>,
    trunk_problem: Option<String>,
    allowed_prefixes: Vec<String>,
    /// Each announces its power-off until the time.
    closing_headsets: Vec<(LocalTime, SlotHeadset)>,
    has_unreported_change: bool,
}

impl State {
    /// Returns each radio line that `is_selected`, by its user.
    pub fn collect_radios(&self, is_selected: impl Fn(&Radio) -> bool) -> BTreeMap<UserId, Radio> {
        let radios = self.directory.lines.iter().filter_map(|line| {
            let radio = line.line.radio.as_ref().filter(|radio| is_selected(radio))?;
            Some((line.slots.first()?.user, radio.clone()))
        });
        radios.collect()
    }

    pub fn find_slot(&self, user: UserId) -> Option<(&DirectoryLine, &DirectorySlot)> {
        let mut lines = self.directory.lines.iter();
        lines.find_map(|line| Some((line, line.slots.iter().find(|slot| slot.user == user)?)))
    }
}

/// No method waits for the network or the disk.
pub struct Lines {
    pub(crate) node: NodeId,
    pub(crate) run: u32,
    pub(crate) clock: Clock,
    waker: Waker,
    state: Mutex<State>,
    /// Counts the changes of the directory and the credentials, so that a headset rarely locks `state`.
    generation: AtomicU64,
    /// The stored evacuation message that a headset has fetched last, so that no call waits for it.
    evacuation_message: Arc<Mutex<Vec<u8>>>,
}

impl Lines {
    pub(crate) fn new(node: NodeId, clock: Clock, waker: Waker) -> Self {
        Self {
            node,
            run: rand::random(),
            clock,
            waker,
            state: Mutex::default(),
            generation: 1.into(),
            evacuation_message: Arc::default(),
        }
    }

    pub(crate) fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
    }

    pub(crate) fn get_generation(&self) -> u64 {
        self.generation.load(Ordering::Acquire)
    }

    /// Returns the clock of every headset.
    pub fn get_clock(&self) -> Clock {
        self.clock
    }

    /// Returns whether new calls belong at another bridge.
    pub fn is_draining(&self) -> bool {
        self.lock_state().is_draining
    }

    /// States why no telephone call can be carried, such as a failed registration.
    pub fn set_trunk_problem(&self, problem: Option<String>) {
        self.lock_state().trunk_problem = problem;
    }

    /// States the starts of the numbers that this bridge dials.
    pub fn set_allowed_prefixes(&self, prefixes: Vec<String>) {
        self.lock_state().allowed_prefixes = prefixes;
    }

    /// Starts the headset of a call to `extension`.
    pub fn open_call(
        self: &Arc<Self>,
        extension: &str,
        caller: Caller,
    ) -> Result<LineHeadset, OpenError> {
        let result = self.reserve_slot(extension, &caller).and_then(|user| {
            LineHeadset::start(self, user)
                .map_err(|error| OpenError::Unavailable(format!("{error:#}")))
        });
        let mut state = self.lock_state();
        *if result.is_ok() {
            &mut state.accepted_call_count
        } else {
            &mut state.refused_call_count
        } += 1;
        result
    }

    fn reserve_slot(&self, extension: &str, caller: &Caller) -> Result<UserId, OpenError> {
        let (mut state, now) = (self.lock_state(), self.clock.now());
        let directory = state.directory.clone();
        if state.is_draining {
            return Err(OpenError::Unavailable("the bridge is draining".into()));
        }
        let line =
            directory.lines.iter().find(|line| line.line.extension.as_deref() == Some(extension));
        let line = line.ok_or(OpenError::UnknownExtension)?;
        if !line.has_target {
            return Err(OpenError::Unavailable(
                "the line's channel or user has been removed".into(),
            ));
        }
        state.reuse_times.retain(|_, time| now < *time);
        // Bridges start at different slots, so that simultaneous calls rarely take the same one.
        let bridges = Vec::from_iter(directory.topology.iter_nodes(Role::Bridge));
        let rank = bridges.iter().position(|bridge| bridge.id == self.node).unwrap_or(0);
        let emergency_slot_count = usize::from(line.line.emergency_number.is_some());
        let slots = &line.slots[..line.slots.len().saturating_sub(emergency_slot_count)];
        let (before, after) = slots.split_at(rank * slots.len() / bridges.len().max(1));
        // A slot that still has the name of an earlier caller must not carry another's speech.
        let free_slots = after.iter().chain(before.iter().rev()).filter(|slot| {
            slot.call.is_none()
                && !state.calls.contains_key(&slot.user)
                && !state.peer_slots.contains(&slot.user)
        });
        let slot = free_slots.min_by_key(|slot| {
            (!state.credentials.contains_key(&slot.user), state.reuse_times.get(&slot.user))
        });
        let user = slot.ok_or(OpenError::Busy)?.user;
        let call = LineCall {
            id: rand::random(),
            bridge: self.node.0,
            bridge_run: self.run,
            number: sanitize_caller_text(&caller.number),
            name: sanitize_caller_text(&caller.name),
            target: line.line.target,
            ..LineCall::default()
        };
        state.calls.insert(user, call);
        self.request_report(&mut state);
        Ok(user)
    }

    /// Returns the next number to dial.
    pub fn poll_dial(self: &Arc<Self>) -> Option<Dial> {
        let mut state = self.lock_state();
        let user = state.queued_dials.pop_front()?;
        let number = state.calls.get(&user)?.number.clone();
        drop(state);
        Some(Dial { number, headset: LineHeadset::start(self, user).ok()? })
    }

    fn request_report(&self, state: &mut State) {
        state.has_unreported_change = true;
        self.waker.wake();
    }

    fn record_answer(&self, user: UserId) {
        let mut state = self.lock_state();
        state.dialling_users.remove(&user);
        if let Some(name) = state.find_slot(user).map(|(line, _)| line.line.name.clone()) {
            state.dial_failures.remove(&name);
        }
        self.request_report(&mut state);
    }

    fn release_slot(&self, user: UserId, reason: &str) {
        let mut state = self.lock_state();
        let Some(call) = state.calls.remove(&user) else { return };
        let line = state.find_slot(user).map(|(line, _)| line.line.name.clone());
        tracing::info!(line, caller = call.describe_caller(), reason, "call ended");
        if let Some(line) = line.filter(|_| state.dialling_users.contains(&user)) {
            let reason = String::from_iter(reason.chars().filter(|c| !c.is_control()).take(200));
            state.dial_failures.insert(line, format!("{}: {reason}", call.number));
        }
        state.dialling_users.remove(&user);
        state.reuse_times.insert(user, self.clock.now() + SLOT_REUSE_DELAY);
        self.request_report(&mut state);
    }

    /// Announces the power-off of `headset` in the background.
    pub(crate) fn close_headset(&self, mut headset: SlotHeadset) {
        headset.start_power_off();
        self.lock_state().closing_headsets.push((self.clock.now() + POWER_OFF_TIMEOUT, headset));
        self.waker.wake();
    }

    /// Returns whether a headset is still powering off.
    pub(crate) fn drive_closing_headsets(&self) -> bool {
        let mut headsets = std::mem::take(&mut self.lock_state().closing_headsets);
        headsets.retain_mut(|(deadline, headset)| !headset.finish_power_off(*deadline));
        let mut state = self.lock_state();
        state.closing_headsets.append(&mut headsets);
        !state.closing_headsets.is_empty()
    }

    pub(crate) fn apply_directory(&self, directory: LineDirectory) {
        let (mut state, directory) = (self.lock_state(), Arc::new(directory));
        let iter_slots = || directory.lines.iter().flat_map(|line| &line.slots);
        let dials = iter_slots().filter_map(|slot| {
            let call = slot.call.as_ref().filter(|call| call.is_outgoing && !call.is_dropped)?;
            ((call.bridge, call.bridge_run) == (self.node.0, self.run)).then_some((slot.user, call))
        });
        let handled = std::mem::take(&mut state.handled_dials);
        for (user, call) in dials {
            state.handled_dials.insert(call.id);
            if !handled.contains(&call.id) && !state.calls.contains_key(&user) {
                state.calls.insert(user, call.clone());
                state.dialling_users.insert(user);
                state.queued_dials.push_back(user);
            }
        }
        let users = BTreeSet::from_iter(iter_slots().map(|slot| slot.user));
        state.credentials.retain(|user, _| users.contains(user));
        (state.directory, state.has_unreported_change) = (directory, true);
        self.generation.fetch_add(1, Ordering::Release);
    }

    pub(crate) fn add_credentials(&self, credentials: BTreeMap<UserId, SlotCredentials>) {
        let mut state = self.lock_state();
        // After a failure, the next attempt waits for the next regular report.
        state.has_unreported_change |= !credentials.is_empty();
        state.credentials.extend(credentials);
        self.generation.fetch_add(1, Ordering::Release);
    }

    pub(crate) fn has_unreported_change(&self) -> bool {
        self.lock_state().has_unreported_change
    }

    /// Returns the fields that concern telephone calls.
    pub(crate) fn build_report(&self) -> BridgeReport {
        let mut state = self.lock_state();
        state.has_unreported_change = false;
        BridgeReport {
            directory_digest: state.directory.digest,
            has_all_certificates: (state.directory.lines.iter().flat_map(|line| &line.slots))
                .all(|slot| state.credentials.contains_key(&slot.user)),
            is_draining: state.is_draining,
            calls: state.calls.clone(),
            dialling_users: state.dialling_users.clone(),
            dial_failures: state.dial_failures.clone(),
            allowed_prefixes: state.allowed_prefixes.clone(),
            telephone_problem: state.trunk_problem.clone(),
            ..BridgeReport::default()
        }
    }
}
