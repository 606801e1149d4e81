//! Promise 6 under random sign-ins, spare headsets, handovers, mutes, calls, cuts and relay restarts.
//! A model that knows only the actions checks each headset's alarms every 50 ms.
//!
//! `QUAYVOX_LIFT_SEEDS=START..END` replaces the default seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::ops::Range;

use quayvox_headset::Cue;
use quayvox_protocol::storage::DiskState;
use quayvox_routing::{Operation, SiteId, UserId};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::testbed::*;

/// Times are in ms since the first action.
type Time = i64;
const NEVER: Time = i64::MIN / 2;
const STEP_MS: Time = 50;
const DURATION_MS: Time = 60_000;
const ALARM_DEADLINE_MS: Time = 2000;
/// A routing change or a selection reaches each running headset within this time.
const CHANGE_MS: Time = 500;
const START_MS: Time = 3000;
/// An alarm may outlast its cause by this time: a handshake's backoff, then the echoes.
const RECOVERY_MS: Time = 6000;
const IN_USE_MS: Time = 10_000;
const REPLACEMENT_MS: Time = 15_000;

/// The lift's users. One more user takes their calls.
const USER_COUNT: usize = 4;
const RELAYS_PER_SITE: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Power {
    On,
    /// Switched off in order, or signed out.
    Off,
    Crashed,
}

struct HeadsetModel {
    client_index: usize,
    user_index: usize,
    is_pooled: bool,
    power: Power,
    is_cut: bool,
    started_at: Time,
    /// The latest times at which it worked, and was cut off or crashed.
    worked_at: Time,
    broken_at: Time,
    /// The latest time at which it had worked for `RECOVERY_MS`.
    recovered_at: Time,
    /// It has been a speaker while it was lost, or the lift was in use.
    may_need_successor: bool,
    /// The others cannot know of a selection that follows `worked_at`.
    had_selected_lift: bool,
    /// The latest time at which it was not a speaker of the lift.
    listened_at: Time,
    talked_at: Time,
    link_alarm_at: Time,
    /// When it last acknowledged an alarm for each user.
    acknowledged_at: [Time; USER_COUNT],
}

struct Run {
    testbed: Testbed,
    rng: SmallRng,
    now: Time,
    headsets: Vec<HeadsetModel>,
    /// The latest time at which each user was not a member.
    absent_at: [Time; USER_COUNT],
    /// When each killed relay starts again.
    restarts: BTreeMap<usize, Time>,
    relay_fault_at: Time,
    /// The latest time at which the first site had no relay.
    site_outage_at: Time,
    /// The alarms that the model has demanded, as (observer, subject, start of the fault).
    demanded: BTreeSet<(usize, usize, Time)>,
    trace: String,
}

fn get_name(user_index: usize) -> String {
    format!("user-{user_index}")
}

fn get_user_id(user_index: usize) -> UserId {
    UserId(user_index as u32 + 1)
}

impl HeadsetModel {
    fn is_broken(&self) -> bool {
        self.power == Power::Crashed || self.power == Power::On && self.is_cut
    }

    fn is_working(&self) -> bool {
        self.power == Power::On && !self.is_cut
    }
}

impl Run {
    fn start(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut testbed = Testbed::start_with_relays(USER_COUNT + 1, RELAYS_PER_SITE);
        for index in 0..USER_COUNT {
            testbed.assign_badge(&get_name(index), &format!("badge-{index}"));
            testbed.clients[index].site = SiteId(rng.random_ratio(1, 3).into());
            testbed.restart_client(index);
        }
        testbed.add_second_headset(1);
        let owners = (0..USER_COUNT).map(|index| (index, index, false)).chain([
            (USER_COUNT + 1, 1, false),
            (testbed.add_pooled_device("first unit"), 0, true),
            (testbed.add_pooled_device("second unit"), 3, true),
        ]);
        let headsets = owners.map(|(client_index, user_index, is_pooled)| HeadsetModel {
            client_index,
            user_index,
            is_pooled,
            power: if is_pooled { Power::Off } else { Power::On },
            is_cut: false,
            started_at: NEVER,
            worked_at: 0,
            broken_at: NEVER,
            recovered_at: 0,
            may_need_successor: false,
            had_selected_lift: false,
            listened_at: NEVER,
            talked_at: NEVER,
            link_alarm_at: NEVER,
            acknowledged_at: [NEVER; USER_COUNT],
        });
        let headsets = headsets.collect();
        testbed.apply_change((0..USER_COUNT).flat_map(|index| {
            let name = &get_name(index);
            let join = Operation::join_channel(name, "crane", index > 0 && rng.random());
            [join].into_iter().chain((index != 2).then(|| Operation::leave_channel(name, "crew")))
        }));
        if rng.random() {
            testbed.use_reference_links();
        }
        testbed.advance_millis(3000);
        Self {
            testbed,
            rng,
            now: 0,
            headsets,
            absent_at: [NEVER; USER_COUNT],
            restarts: BTreeMap::new(),
            relay_fault_at: NEVER,
            site_outage_at: NEVER,
            demanded: BTreeSet::new(),
            trace: String::new(),
        }
    }

    fn may_speak(&self, user_index: usize) -> bool {
        let channel = &self.testbed.control.get_state().snapshot.channels[&CRANE];
        channel.get_speak_right(get_user_id(user_index)).is_some_and(|right| !right.muted)
    }

    fn is_member(&self, user_index: usize) -> bool {
        let channel = &self.testbed.control.get_state().snapshot.channels[&CRANE];
        channel.listeners.contains(&get_user_id(user_index))
    }

    fn set_link_state(&mut self, index: usize, states: [LinkState; 2]) {
        let client = &mut self.testbed.clients[self.headsets[index].client_index];
        [client.uplink, client.downlink] = states;
    }

    /// Returns the action's description, or `None` if the drawn one does not apply now.
    fn apply_headset_action(&mut self, index: usize) -> Option<&'static str> {
        let HeadsetModel { client_index, user_index, is_pooled, power, is_cut, .. } =
            self.headsets[index];
        let is_settled = self.headsets[index].is_working()
            && self.now - self.headsets[index].started_at > 1000
            && self.now - self.headsets[index].link_alarm_at > CHANGE_MS;
        let (now, engine) = (self.testbed.now, &mut self.testbed.clients[client_index].engine);
        // A headset that has no relay cannot announce its departure.
        let may_depart = is_settled && self.now - self.site_outage_at > RECOVERY_MS && {
            let status = engine.get_status(now);
            status.is_link_up && self.now - self.headsets[index].broken_at > RECOVERY_MS
        };
        match self.rng.random_range(0..16) {
            0 | 1 if is_settled => {
                let (up, down) = (LinkState::Up, LinkState::Down);
                let states =
                    *[[down; 2], [down; 2], [down, up], [up, down]].choose(&mut self.rng)?;
                self.set_link_state(index, states);
                self.headsets[index].is_cut = true;
                Some("is cut off")
            }
            2 if is_settled => {
                self.set_link_state(index, [LinkState::Down; 2]);
                self.headsets[index].power = Power::Crashed;
                Some("crashes")
            }
            3 if may_depart && is_pooled => {
                engine.sign_out(now).ok()?;
                self.headsets[index].power = Power::Off;
                Some("signs out")
            }
            3 if may_depart => {
                engine.start_power_off(now);
                engine.release_talk(now);
                self.headsets[index].power = Power::Off;
                while !self.testbed.clients[client_index]
                    .engine
                    .is_power_off_complete(self.testbed.now)
                {
                    self.advance_step();
                }
                self.set_link_state(index, [LinkState::Down; 2]);
                Some("powers off")
            }
            4..=8 if is_cut => {
                self.set_link_state(index, [LinkState::Up; 2]);
                self.headsets[index].is_cut = false;
                Some("is reconnected")
            }
            4..=8 if power != Power::On => {
                if is_pooled && power == Power::Off {
                    engine.sign_in(now, &format!("badge-{user_index}")).ok()?;
                } else {
                    self.testbed.restart_client(client_index);
                }
                (self.headsets[index].power, self.headsets[index].started_at) =
                    (Power::On, self.now);
                Some("starts")
            }
            9 | 10 if power == Power::On => {
                for (_, user) in engine.get_status(now).lost_members {
                    self.headsets[index].acknowledged_at[user.0 as usize - 1] = self.now;
                }
                engine.acknowledge_alarms();
                Some("acknowledges")
            }
            11 | 12 if is_settled && !engine.is_talking() => {
                engine.press_talk(now).ok().map(|_| "presses")
            }
            13 if is_settled => {
                let channel = *[CRANE, CRANE, CREW].choose(&mut self.rng)?;
                engine.select_channel(channel).ok()?;
                Some(if channel == CRANE { "selects the lift" } else { "selects the crew" })
            }
            14 if is_settled && engine.get_status(now).call.is_none() => {
                engine.call_user(now, &get_name(USER_COUNT)).ok().map(|_| "calls")
            }
            14 | 15 if power == Power::On && engine.get_status(now).call.is_some() => {
                engine.hang_up(now);
                Some("hangs up")
            }
            _ => None,
        }
    }

    fn apply_change(&mut self, user_index: usize) -> String {
        let name = &get_name(user_index);
        let is_muted =
            self.testbed.control.get_state().snapshot.users[&get_user_id(user_index)].muted;
        let (description, operations) = match self.rng.random_range(0..8) {
            0..=2 => {
                let members = (0..USER_COUNT).filter(|index| self.is_member(*index));
                let others = members.filter(|index| *index != user_index);
                let listeners =
                    others.map(|index| Operation::join_channel(&get_name(index), "crane", true));
                let speaker = Operation::join_channel(name, "crane", false);
                ("is the only speaker", listeners.chain([speaker]).collect())
            }
            _ if is_muted => ("is unmuted", vec![Operation::unmute_user(name)]),
            3 => ("is muted", vec![Operation::mute_user(name)]),
            4 if self.is_member(user_index) => {
                ("leaves", vec![Operation::leave_channel(name, "crane")])
            }
            5 => ("only listens", vec![Operation::join_channel(name, "crane", true)]),
            _ => ("may speak", vec![Operation::join_channel(name, "crane", false)]),
        };
        self.testbed.submit_change(operations);
        format!("{name} {description}")
    }

    /// Kills one to three relays of the first site, or one of the second.
    fn kill_relays(&mut self) -> Option<String> {
        if self.now - self.relay_fault_at < 5000 {
            return None;
        }
        let first = self.rng.random_range(0..2 * RELAYS_PER_SITE);
        let count = if first < RELAYS_PER_SITE { *[1, 1, 2, 3].choose(&mut self.rng)? } else { 1 };
        let site_start = first - first % RELAYS_PER_SITE;
        for index in (first..first + count).map(|index| site_start + index % RELAYS_PER_SITE) {
            self.testbed.kill_relay(index);
            self.restarts.insert(index, self.now + self.rng.random_range(100..4000));
            if count < RELAYS_PER_SITE && self.rng.random() {
                self.testbed.relay_disks[index] = DiskState::default();
            }
        }
        Some(format!("relays restart at {:?}", self.restarts))
    }

    fn apply_action(&mut self) -> Option<()> {
        let description = match self.rng.random_range(0..20) {
            0 => self.kill_relays()?,
            1..=3 => {
                let user_index = self.rng.random_range(0..USER_COUNT);
                self.apply_change(user_index)
            }
            _ => {
                let index = self.rng.random_range(0..self.headsets.len());
                let name = get_name(self.headsets[index].user_index);
                format!("headset {index} of {name} {}", self.apply_headset_action(index)?)
            }
        };
        writeln!(self.trace, "{}: {description}", self.now).ok()
    }

    fn advance_step(&mut self) {
        self.testbed.advance_millis(STEP_MS as u64);
        self.testbed.clear_events();
        self.now += STEP_MS;
        let now = self.now;
        if !self.restarts.is_empty() {
            self.relay_fault_at = now;
        }
        if self.restarts.len() == RELAYS_PER_SITE {
            self.site_outage_at = now;
        }
        for (index, _) in self.restarts.extract_if(.., |_, time| *time <= now) {
            self.testbed.start_relay_on_disk(index, self.testbed.relay_disks[index].clone());
        }
        for user_index in 0..USER_COUNT {
            if !self.is_member(user_index) {
                self.absent_at[user_index] = now;
            }
        }
        for index in 0..self.headsets.len() {
            self.observe_headset(index);
        }
        for index in 0..self.headsets.len() {
            if self.headsets[index].power == Power::On {
                self.check_headset(index);
            }
        }
    }

    fn observe_headset(&mut self, index: usize) {
        let may_speak = self.may_speak(self.headsets[index].user_index);
        let is_in_use =
            self.headsets.iter().any(|other| self.now - other.talked_at <= IN_USE_MS + START_MS);
        let (now, headset) = (self.now, &mut self.headsets[index]);
        let engine = &mut self.testbed.clients[headset.client_index].engine;
        let status = engine.get_status(self.testbed.now);
        if headset.is_pooled && headset.power == Power::On && engine.is_signed_out() {
            // The sign-in is still on its way, or was refused for lack of a relay.
            match now - headset.started_at > START_MS {
                true => headset.power = Power::Off,
                false => headset.link_alarm_at = now,
            }
        }
        if status.is_talking && headset.power == Power::On {
            headset.talked_at = now;
            if self.rng.random_ratio(1, 30) {
                engine.release_talk(self.testbed.now);
            }
        }
        if !status.is_link_up || status.alarms.contains(&Cue::MembersUnreachable) {
            headset.link_alarm_at = now;
        }
        if headset.is_broken() {
            headset.broken_at = now;
        } else if headset.is_working() {
            headset.worked_at = now;
            if now - headset.broken_at.max(headset.link_alarm_at) > RECOVERY_MS {
                headset.recovered_at = now;
            }
            headset.had_selected_lift = engine.find_selected_channel() == Some(CRANE);
        }
        let has_lift = status.talk_channel == Some(CRANE);
        let is_speaker =
            may_speak && if headset.is_broken() { headset.had_selected_lift } else { has_lift };
        if !is_speaker || headset.power == Power::Off {
            headset.listened_at = now;
        }
        headset.may_need_successor |=
            may_speak && (is_in_use || now - headset.broken_at <= RECOVERY_MS);
    }

    /// Returns whether the user of `lost` has used a headset that started after the loss.
    fn may_be_replaced(&self, lost: &HeadsetModel) -> bool {
        self.headsets.iter().any(|other| {
            other.user_index == lost.user_index
                && other.started_at > lost.worked_at
                && self.now - lost.worked_at >= REPLACEMENT_MS
        })
    }

    fn needs_alarm(&self, observer: &HeadsetModel, subject: &HeadsetModel) -> bool {
        let is_older = |time: Time, age_ms: Time| self.now - time > age_ms;
        let is_settled = |time: Time| is_older(time, ALARM_DEADLINE_MS + CHANGE_MS);
        subject.is_broken()
            && subject.user_index != observer.user_index
            && is_older(subject.worked_at, ALARM_DEADLINE_MS)
            && [observer, subject].iter().all(|end| is_settled(self.absent_at[end.user_index]))
            && [observer, subject].iter().any(|end| is_settled(end.listened_at))
            && is_settled(observer.link_alarm_at)
            && is_older(observer.started_at, START_MS)
            // An acknowledgement lasts until the member's path has worked again.
            && observer.acknowledged_at[subject.user_index] <= subject.recovered_at - RECOVERY_MS
            && !self.may_be_replaced(subject)
    }

    fn has_cause(&self, observer: &HeadsetModel, user_index: usize) -> bool {
        let is_recent = |time: Time, age_ms: Time| self.now - time <= age_ms;
        let mut own = self.headsets.iter().filter(|other| other.user_index == user_index);
        let has_working_speaker = self.headsets.iter().any(|other| {
            other.user_index != observer.user_index
                && !is_recent(other.listened_at.max(other.started_at), START_MS)
                && !is_recent(other.broken_at, RECOVERY_MS)
                && !is_recent(self.absent_at[observer.user_index], START_MS)
        });
        is_recent(observer.broken_at.max(self.site_outage_at), RECOVERY_MS)
            || own.any(|subject| {
                // The end of a burst, which the observer may learn of only after its own outage.
                let disrupted_at = (subject.listened_at.max(subject.broken_at))
                    .max(subject.started_at)
                    .max(self.absent_at[observer.user_index]);
                is_recent(subject.broken_at, RECOVERY_MS)
                    || is_recent(subject.talked_at.min(disrupted_at), IN_USE_MS + ALARM_DEADLINE_MS)
                    || !has_working_speaker && subject.may_need_successor
            })
    }

    fn check_headset(&mut self, index: usize) {
        let (now, observer) = (self.now, &self.headsets[index]);
        let status =
            self.testbed.clients[observer.client_index].engine.get_status(self.testbed.now);
        let lost_indices =
            Vec::from_iter(status.lost_members.iter().map(|(_, user)| user.0 as usize - 1));
        if observer.is_cut && now - observer.worked_at > ALARM_DEADLINE_MS {
            let is_warned = status.alarms.contains(&Cue::LinkLost);
            assert!(
                is_warned,
                "unwarned: headset {index} has no link alarm at {now}\n{}",
                self.trace
            );
        }
        for (subject_index, subject) in self.headsets.iter().enumerate() {
            if !observer.is_cut && self.needs_alarm(observer, subject) {
                assert!(
                    lost_indices.contains(&subject.user_index),
                    "unwarned: headset {index} has no alarm for headset {subject_index} at {now}\n{}",
                    self.trace
                );
                self.demanded.insert((index, subject_index, subject.worked_at));
            }
        }
        for user_index in lost_indices {
            assert!(
                self.has_cause(observer, user_index),
                "false alarm: headset {index} for user-{user_index} at {now}\n{}",
                self.trace
            );
        }
    }
}

/// Returns the number of alarms that the model has demanded.
fn check_seed(seed: u64) -> usize {
    let mut run = Run::start(seed);
    run.trace = format!("seed {seed}\n");
    while run.now < DURATION_MS {
        while run.apply_action().is_none() {}
        let step_count = *[1, 2, 10, 20, 50].choose(&mut run.rng).unwrap();
        (0..step_count).for_each(|_| run.advance_step());
    }
    run.demanded.len()
}

fn get_seeds() -> Range<u64> {
    let Ok(text) = std::env::var("QUAYVOX_LIFT_SEEDS") else { return 0..12 };
    let bounds = text.split_once("..").map(|(start, end)| (start.parse(), end.parse()));
    let Some((Ok(start), Ok(end))) = bounds else {
        panic!("QUAYVOX_LIFT_SEEDS must be START..END, got {text:?}")
    };
    start..end
}

#[test]
fn random_actions_give_each_needed_member_alarm_and_no_other() {
    let results = get_seeds().map(|seed| (seed, std::panic::catch_unwind(|| check_seed(seed))));
    let (passed, failed): (Vec<_>, Vec<_>) = results.partition(|(_, result)| result.is_ok());
    assert_eq!(Vec::from_iter(failed.iter().map(|(seed, _)| *seed)), [0; 0], "failed seeds");
    let alarm_count: usize = passed.iter().filter_map(|(_, result)| result.as_ref().ok()).sum();
    println!("{} seeds demanded {alarm_count} alarms", passed.len());
    assert!(alarm_count >= 3 * passed.len());
}
