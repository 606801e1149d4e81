//! Alarms: cues that repeat until their condition clears or the user acknowledges them.

use std::time::Duration;

use quayvox_audio::Cue;
use quayvox_protocol::time::LocalTime;

use crate::outputs::Outputs;

const REPEAT_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Alarms {
    /// Each active alarm and its next repetition, which is `None` once it is acknowledged.
    active: Vec<(Cue, Option<LocalTime>)>,
}

impl Alarms {
    /// Sounds `cue` if it becomes active. Returns whether its state changed.
    pub fn set_active(
        &mut self,
        now: LocalTime,
        cue: Cue,
        is_active: bool,
        outputs: &mut Outputs,
    ) -> bool {
        let is_changed = self.iter_active().any(|active| active == cue) != is_active;
        if is_changed && !is_active {
            outputs.receipts.record_alarm(now, cue, false, None);
            self.active.retain(|(active, _)| *active != cue);
        } else if is_changed {
            self.raise_alarm(now, cue, outputs);
        }
        is_changed
    }

    /// Sounds `cue` for a new cause, even if an earlier cause was acknowledged.
    pub fn raise_alarm(&mut self, now: LocalTime, cue: Cue, outputs: &mut Outputs) {
        self.active.retain(|(active, _)| *active != cue);
        self.active.push((cue, Some(now + REPEAT_INTERVAL)));
        outputs.receipts.record_alarm(now, cue, true, None);
        outputs.play_cue(cue);
    }

    /// Only a dispatcher's acknowledgement stops an emergency alarm.
    pub fn acknowledge_all(&mut self) {
        for (_, repeats_at) in self.active.iter_mut().filter(|(cue, _)| *cue != Cue::Emergency) {
            *repeats_at = None;
        }
    }

    /// Sounds each acknowledged alarm again.
    pub fn clear_acknowledgements(&mut self, now: LocalTime) {
        self.active.iter_mut().for_each(|(_, repeats_at)| _ = repeats_at.get_or_insert(now));
    }

    pub fn iter_active(&self) -> impl Iterator<Item = Cue> {
        self.active.iter().map(|(cue, _)| *cue)
    }

    pub fn is_link_lost(&self) -> bool {
        self.iter_active().any(|cue| cue == Cue::LinkLost)
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        self.active.iter().filter_map(|(_, repeats_at)| *repeats_at).min()
    }

    pub fn handle_timeout(&mut self, now: LocalTime, outputs: &mut Outputs) {
        for (cue, repeats_at) in &mut self.active {
            if repeats_at.is_some_and(|time| time <= now) {
                *repeats_at = Some(now + REPEAT_INTERVAL);
                outputs.play_cue(*cue);
            }
        }
    }
}
