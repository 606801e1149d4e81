//! The headsets that a roll call must list although no relay does: those that fell silent before the
//! evacuation, and those of a relay that is down or cut off.

use std::collections::HashSet;
use std::time::Duration;

use quayvox_protocol::evacuation::RollCallEntry;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{SiteId, UserId};

use crate::{Control, EvacuationRecord};

/// A headset that has been silent for longer has probably left with its wearer. A pooled device on
/// which somebody is signed in has no such limit.
const MAX_SILENCE: Duration = Duration::from_hours(2);

pub(super) fn collect_unlisted(
    control: &Control,
    (now, time_ms): (LocalTime, i64),
    record: &EvacuationRecord,
    find_bssid: impl Fn(UserId, SiteId) -> Option<u64>,
) -> Vec<RollCallEntry> {
    let (snapshot, site) = (&control.get_state().snapshot, record.evacuation.get_site());
    let listed: HashSet<_> =
        record.rows.keys().map(|(_, subject, headset)| (*subject, *headset)).collect();
    let evidence = control.capture_evidence();
    let unlisted = (evidence.iter_running_headsets(site))
        .filter(|(subject, headset)| !listed.contains(&(subject.0, headset.0)));
    let entries = unlisted.filter_map(|(subject, headset)| {
        let silence = evidence.find_last_contact(subject, headset)?.measure_max_silence(now);
        // Without a majority, a sign-out only locks the device.
        let is_locked = evidence.is_locked((subject, headset));
        let wearer = if is_locked { subject } else { snapshot.get_acting_user(subject) };
        let is_expected = snapshot.is_enrolled(subject, headset)
            && snapshot.users.get(&subject)?.is_on_roll_calls()
            && (silence <= MAX_SILENCE
                || wearer != subject
                || evidence.iter_possible_headsets(subject).any(|other| other == headset));
        is_expected.then(|| RollCallEntry {
            user: wearer.0,
            subject: subject.0,
            headset: headset.0,
            seen_at_ms: time_ms - silence.as_millis() as i64,
            bssid: find_bssid(subject, site),
            ..RollCallEntry::default()
        })
    });
    entries.collect()
}
