//! A listener never plays a talker who is muted, or not routed to it, at its applied version.

use super::emergency_voice::check_emergency_route;
use super::evacuation_voice::check_evacuation_route;
use crate::analysis::index::{HistoryIndex, IndexedHeadset};
use crate::analysis::model::Right;
use crate::history::PlayRun;

/// Returns why `listener` was not allowed to play `run`.
pub fn check_route(
    index: &HistoryIndex,
    headset: &IndexedHeadset,
    run: &PlayRun,
) -> Result<(), String> {
    let (model, listener, stamp) = (&index.model, headset.record, run.first_stamp);
    let view = run.view_index.and_then(|index| listener.views.get(index as usize));
    let revision = view.ok_or("the listener has no view")?.revision;
    if stamp.talker == listener.user {
        return Err("the talker is the listener".into());
    }
    if stamp.grant.lineage != revision.lineage {
        return Err(format!("the grant is {}, and the view is {revision}", stamp.grant));
    }
    if let Some(site) = stamp.channel.get_evacuated_site() {
        return check_evacuation_route(index, (headset, revision), site, run);
    }
    if let Some(sender) = stamp.channel.get_alert_sender() {
        return check_emergency_route(index, (headset, revision), sender, run);
    }
    if model.find_start(listener.user, Right::Listen(stamp.channel), revision).is_none() {
        return Err(format!("the listener is not in channel {} at {revision}", stamp.channel));
    }
    for right in [Right::Speak(stamp.channel), Right::Unmuted] {
        let start = model
            .find_start(stamp.talker, right, revision)
            .ok_or_else(|| format!("the talker lacks the right {right:?} at {revision}"))?;
        if stamp.grant < start {
            return Err(format!(
                "grant {} precedes the right {right:?} of {start}",
                stamp.grant.version
            ));
        }
    }
    Ok(())
}
