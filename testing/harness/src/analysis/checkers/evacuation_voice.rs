//! An evacuation's live voice goes only from its site's dispatchers to its site's devices.

use quayvox_routing::{Revision, SiteId};

use super::emergency_voice::check_unmuted;
use super::evacuations::may_confuse_sites;
use crate::analysis::index::{HistoryIndex, IndexedHeadset};
use crate::analysis::route::Route;
use crate::analysis::statistics::PairCounts;
use crate::history::PlayRun;

/// Returns why `listener` was not allowed to play `run`, of an evacuation of `site`, at `revision`.
pub fn check_evacuation_route(
    index: &HistoryIndex,
    (listener, revision): (&IndexedHeadset, Revision),
    site: SiteId,
    run: &PlayRun,
) -> Result<(), String> {
    check_unmuted(&index.model, run.first_stamp, revision)?;
    let (site, talker) = (site.0 as usize, index.headsets.get(&run.first_stamp.talker));
    if !talker.is_some_and(|talker| talker.spec.dispatcher && talker.spec.site == site) {
        return Err(format!("the talker is no dispatcher of site {site}"));
    } else if listener.spec.site != site && !may_confuse_sites(index.history) {
        return Err(format!("the listener is not at site {site}"));
    }
    Ok(())
}

/// Counts a pair for each frame that a dispatcher has sent to the evacuation of the listener's site.
pub fn count_evacuation_pairs(
    index: &HistoryIndex,
    listener: &IndexedHeadset,
    routes: &[Route],
) -> PairCounts {
    let (mut counts, site) = (PairCounts::default(), Some(SiteId(listener.spec.site as u32)));
    if index.history.evacuations.is_empty() {
        return counts;
    }
    let talkers = index.dispatchers.iter().filter(|talker| **talker != listener.spec.id);
    let bursts = talkers.flat_map(|talker| &index.headsets[talker].record.bursts);
    let captures = bursts
        .filter(|burst| burst.channel.get_evacuated_site() == site)
        .flat_map(|burst| &burst.captures);
    counts.total = captures.map(|run| u64::from(run.frame_count)).sum();
    let device_delay = index.history.scenario.get_device_delays(listener.spec.id).earpiece;
    for route in routes {
        for frame in route.played.iter().filter(|frame| !frame.is_remnant) {
            if route.talker.get_burst(frame.key.burst_index).channel.get_evacuated_site() == site {
                let delay =
                    frame.played_at - route.talker.get_capture_time(frame.key) + device_delay;
                counts.played += 1;
                counts.on_time += u64::from(!frame.is_partial && delay <= route.get_deadline());
            }
        }
    }
    counts
}
