//! Emergency alerts as merged state. See `journal/emergency-alerts.md`.

use std::time::Duration;

use quayvox_routing::{SiteId, Topology};

use super::Location;
use crate::datagram::MAX_CLOCK_DRIFT_PPM;
use crate::time::LocalTime;

/// The initial value of [`compute_open_alert_limit`].
const MAX_OPEN_ALERTS_PER_USER: usize = 8;
/// The age from which each doubling raises that limit by one.
const LIMIT_BASE_AGE_MS: u64 = 8000;
/// A relay asks the audit log about an unknown alert of this age, which may have been closed.
pub const STALE_ALERT_AGE_MS: u64 = 2000;
/// A smaller difference between two copies' ages is an ordinary delay, and is not corrected.
const AGE_TOLERANCE_MS: u64 = 1000;
/// An alert carries voice until this long after its acknowledgement.
pub const VOICE_RETENTION: Duration = Duration::from_secs(60);

/// Returns how many alerts a sender may have open, given the ages of the open ones. A headset defers
/// further presses, and a relay refuses them. It grows logarithmically, which bounds the memory.
pub fn compute_open_alert_limit(ages_ms: impl Iterator<Item = u64>) -> usize {
    let ratio = ages_ms.max().unwrap_or(0) / LIMIT_BASE_AGE_MS;
    MAX_OPEN_ALERTS_PER_USER + ratio.checked_ilog2().unwrap_or(0) as usize
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, prost::Message, serde::Serialize)]
pub struct AlertId {
    /// The user who raised the alert.
    #[prost(uint32, tag = "1")]
    pub user: u32,
    /// Drawn at random for each press.
    #[prost(uint64, tag = "2")]
    pub nonce: u64,
}

impl AlertId {
    /// Returns the range of all ids of `user`.
    pub fn get_sender_range(user: u32) -> std::ops::RangeInclusive<Self> {
        Self { user, nonce: 0 }..=Self { user, nonce: u64::MAX }
    }
}

impl std::str::FromStr for AlertId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (user, nonce) = text.split_once('-').unwrap_or((text, ""));
        Ok(Self { user: user.parse()?, nonce: u64::from_str_radix(nonce, 16)? })
    }
}

impl std::fmt::Display for AlertId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{}-{:016x}", self.user, self.nonce)
    }
}

/// An emergency alert. It may arrive many times; its holder keeps the greatest [`AlertProgress`].
#[derive(Clone, PartialEq, Eq, prost::Message, serde::Serialize)]
pub struct Alert {
    #[prost(message, required, tag = "1")]
    pub id: AlertId,
    #[prost(string, tag = "2")]
    pub user_name: String,
    /// Where the headset was at the press.
    #[prost(uint32, tag = "3")]
    pub site: u32,
    /// The name of the dispatcher who acknowledged it.
    #[prost(string, optional, tag = "4")]
    pub acknowledged_by: Option<String>,
    /// The time since the press. It omits the time for which all of its holders were off.
    #[prost(uint64, tag = "5")]
    pub age_ms: u64,
    /// The value of `age_ms` at the acknowledgement.
    #[prost(uint64, tag = "6")]
    pub response_time_ms: u64,
    /// The audit log has the alert, with its acknowledgement if there is one.
    #[prost(bool, tag = "7")]
    pub is_logged: bool,
    /// The Unix time of the press, once the audit log has it.
    #[prost(int64, optional, tag = "20")]
    #[serde(skip)]
    pub raised_at_ms: Option<i64>,
    /// The sender's employee number. A relay adds it for dispatchers only.
    #[prost(string, optional, tag = "21")]
    #[serde(skip)]
    pub user_number: Option<String>,
    /// `age_ms` comes from monotonic clocks alone. It omits time in queues, so it is a lower bound,
    /// as is the time since the acknowledgement.
    #[prost(bool, tag = "22")]
    #[serde(skip)]
    pub is_age_measured: bool,
    /// The sender's home site, and the other sites at which the sender has been while the alert was open.
    #[prost(uint32, repeated, tag = "23")]
    #[serde(skip)]
    pub later_sites: Vec<u32>,
    /// The sender's channels at the press, according to the headset. They give the crew of a sender who
    /// has been removed since.
    #[prost(uint32, repeated, tag = "24")]
    #[serde(skip)]
    pub sender_channels: Vec<u32>,
    /// The sender's latest report. Relays send it to no headset.
    #[prost(message, optional, tag = "240")]
    #[serde(skip)]
    pub location: Option<Location>,
    /// It has been open for its site's escalation timeout, so the dispatchers of all sites get it.
    #[prost(bool, tag = "241")]
    #[serde(skip)]
    pub is_escalated: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum AlertProgress {
    Open,
    OpenAndLogged,
    Acknowledged,
    /// Acknowledged and logged: the audit log answers for the id, so other holders may delete it.
    Closed,
}

impl Alert {
    pub fn is_open(&self) -> bool {
        self.acknowledged_by.is_none()
    }

    pub fn iter_sites(&self) -> impl Iterator<Item = SiteId> {
        [self.site].into_iter().chain(self.later_sites.iter().copied()).map(SiteId)
    }

    /// Returns whether `site` is new.
    fn add_site(&mut self, site: SiteId) -> bool {
        let is_new = self.iter_sites().all(|known| known != site);
        self.later_sites.extend(is_new.then_some(site.0));
        is_new
    }

    /// Returns whether an open alert of this age escalates.
    pub fn is_escalation_due(&self, topology: &Topology) -> bool {
        let timeout = topology.get_escalation_timeout(SiteId(self.site));
        self.is_open() && Duration::from_millis(self.age_ms) >= timeout
    }

    /// Merges the fields that change independently of the progress.
    pub fn merge_details(&mut self, other: &Self) {
        self.location = Location::merge(self.location, other.location);
        self.is_escalated |= other.is_escalated;
    }

    pub fn get_progress(&self) -> AlertProgress {
        match (self.is_open(), self.is_logged) {
            (true, false) => AlertProgress::Open,
            (true, true) => AlertProgress::OpenAndLogged,
            (false, false) => AlertProgress::Acknowledged,
            (false, true) => AlertProgress::Closed,
        }
    }

    /// Returns whether this copy proves that `other` dates the press or the acknowledgement too late.
    pub fn corrects_times(&self, other: &Self) -> bool {
        let tolerance_ms = AGE_TOLERANCE_MS + self.age_ms / (1_000_000 / MAX_CLOCK_DRIFT_PPM);
        let is_earlier = |own: u64, other: u64| own.saturating_sub(other) > tolerance_ms;
        self.is_age_measured
            && (is_earlier(self.age_ms, other.age_ms)
                || !self.is_open()
                    && self.acknowledged_by == other.acknowledged_by
                    && is_earlier(
                        self.get_acknowledgement_age_ms(),
                        other.get_acknowledgement_age_ms(),
                    ))
    }

    fn get_acknowledgement_age_ms(&self) -> u64 {
        self.age_ms.saturating_sub(self.response_time_ms)
    }

    /// Moves the press, and keeps the time of the acknowledgement.
    pub fn set_measured_age(&mut self, age_ms: u64) {
        if !self.is_open() {
            self.response_time_ms = age_ms.saturating_sub(self.get_acknowledgement_age_ms());
        }
        (self.age_ms, self.is_age_measured) = (age_ms, true);
    }

    pub fn into_acknowledged(self, dispatcher_name: &str) -> Self {
        let acknowledged_by = Some(dispatcher_name.into());
        Self { acknowledged_by, response_time_ms: self.age_ms, is_logged: false, ..self }
    }
}

/// An alert whose age advances with the local clock.
#[derive(Clone, Debug)]
pub struct HeldAlert {
    alert: Alert,
    received_at: LocalTime,
}

impl std::ops::Deref for HeldAlert {
    type Target = Alert;

    fn deref(&self) -> &Alert {
        &self.alert
    }
}

impl HeldAlert {
    pub fn new(now: LocalTime, alert: Alert) -> Self {
        Self { alert, received_at: now }
    }

    pub fn build_message(&self, now: LocalTime) -> Alert {
        let elapsed_ms = (now - self.received_at).as_millis() as u64;
        Alert { age_ms: self.alert.age_ms.saturating_add(elapsed_ms), ..self.alert.clone() }
    }

    /// Returns when the alert stops carrying voice; `None` while it is open.
    pub fn get_voice_deadline(&self) -> Option<LocalTime> {
        let elapsed = Duration::from_millis(self.get_acknowledgement_age_ms());
        (!self.is_open()).then(|| self.received_at + VOICE_RETENTION.saturating_sub(elapsed))
    }

    /// Returns whether any of `sites` is new.
    pub fn merge_sites(&mut self, sites: impl IntoIterator<Item = SiteId>) -> bool {
        sites.into_iter().filter(|site| self.alert.add_site(*site)).count() > 0
    }

    pub fn merge_location(&mut self, location: Option<Location>) {
        self.alert.location = Location::merge(self.alert.location, location);
    }

    pub fn escalate(&mut self) {
        self.alert.is_escalated = true;
    }

    /// Keeps the greatest measured ages of the press and the acknowledgement. Returns whether that
    /// corrects the held ones.
    pub fn merge_age(&mut self, now: LocalTime, other: &Alert) -> bool {
        let mut held = self.build_message(now);
        let is_better =
            if held.is_age_measured { other.age_ms > held.age_ms } else { held.is_open() };
        // A holder that has restarted lacks its downtime in both ages.
        let has_earlier_acknowledgement = held.is_age_measured
            && !held.is_open()
            && held.acknowledged_by == other.acknowledged_by
            && other.get_acknowledgement_age_ms() > held.get_acknowledgement_age_ms();
        if !(other.is_age_measured && (is_better || has_earlier_acknowledgement)) {
            return false;
        }
        let is_corrected = other.corrects_times(&held);
        held.set_measured_age(if is_better { other.age_ms } else { held.age_ms });
        if has_earlier_acknowledgement {
            held.response_time_ms = held.age_ms - other.get_acknowledgement_age_ms();
        }
        *self = Self::new(now, held);
        is_corrected
    }

    /// Returns whether `other` advanced the progress.
    pub fn merge_alert(&mut self, now: LocalTime, mut other: Alert) -> bool {
        self.merge_age(now, &other);
        self.alert.merge_details(&other);
        other.merge_details(&self.alert);
        let has_advanced = other.get_progress() > self.get_progress();
        if has_advanced {
            let held = self.build_message(now);
            if held.is_age_measured && held.acknowledged_by == other.acknowledged_by {
                (other.age_ms, other.response_time_ms) = (held.age_ms, held.response_time_ms);
                other.is_age_measured = true;
            } else if held.is_age_measured && other.is_age_measured {
                other.set_measured_age(held.age_ms);
            } else {
                // A restarted relay's age lacks its downtime, which preceded the acknowledgement.
                if held.is_open() {
                    other.set_measured_age(other.age_ms.max(held.age_ms));
                }
                (other.age_ms, other.is_age_measured) = (other.age_ms.max(held.age_ms), false);
            }
            other.sender_channels.clone_from(&held.sender_channels);
            *self = Self::new(now, other);
            self.merge_sites(held.iter_sites());
        }
        has_advanced
    }
}

/// Schedules a node's repeated offers of an alert, at intervals that double.
#[derive(Clone, Copy, Debug)]
pub struct OfferTimer {
    due_at: LocalTime,
    interval: Duration,
}

impl OfferTimer {
    const MIN_INTERVAL: Duration = Duration::from_secs(1);
    const MAX_INTERVAL: Duration = Duration::from_secs(16);

    pub fn new(now: LocalTime) -> Self {
        Self { due_at: now + Self::MIN_INTERVAL, interval: Self::MIN_INTERVAL }
    }

    pub fn get_due_time(&self) -> LocalTime {
        self.due_at
    }

    /// Returns whether an offer is due, and then schedules the next.
    pub fn take_due(&mut self, now: LocalTime) -> bool {
        let is_due = self.due_at <= now;
        if is_due {
            self.due_at = now + self.interval;
            self.interval = (self.interval * 2).min(Self::MAX_INTERVAL);
        }
        is_due
    }
}
