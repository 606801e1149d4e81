//! What a listener really played of a talker, around one instant.

use std::time::Duration;

use jiff::tz::Offset;
use quayvox_evidence::{Burst, assemble_bursts};
use quayvox_protocol::recording::{EvidenceLevel, Query};
use quayvox_routing::{ChannelId, Role, Snapshot, Topology, User};

use super::RecorderClient;
use super::narrator::{Narrator, get_route};
use crate::http::HttpResult;

const WINDOW_S: i64 = 30;
const MAX_BURST_COUNT: usize = 5;
/// Below the default timeout of a client.
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns sentences, the nearest burst first. `snapshot` is that of `time_ms`.
pub async fn explain_receipts(
    (recorders, topology): (&RecorderClient, &Topology),
    snapshot: &Snapshot,
    users: [&User; 2],
    time_ms: i64,
    utc_offset: Offset,
) -> HttpResult<Vec<String>> {
    if topology.iter_nodes(Role::Recorder).next().is_none() {
        return Ok(vec!["There is no receipt, because the cluster has no recorder.".into()]);
    }
    let [talker, listener] = users.map(|user| &*snapshot.users[&snapshot.get_acting_user(user.id)]);
    let alert_channels = [talker.id, listener.id].map(ChannelId::from_alert_sender);
    let query = Query {
        from_ms: time_ms - WINDOW_S * 1000,
        until_ms: time_ms + WINDOW_S * 1000,
        channels: talker.channels.iter().chain(&alert_channels).map(|id| id.0).collect(),
        users: vec![talker.id.min(listener.id).0, talker.id.max(listener.id).0],
        ..Query::default()
    };
    let from_ms = query.from_ms;
    let answers = recorders.collect_answers(topology, query, QUERY_TIMEOUT).await?;
    let narrator = Narrator::new(&answers.evidence, from_ms, utc_offset);
    let get_distance_ms = |burst: &Burst| {
        let interval = burst.get_interval();
        (interval.start - time_ms).max(time_ms - interval.end).max(0)
    };
    let heard_channels = snapshot.collect_heard_channels(listener);
    let mut bursts = assemble_bursts(&answers.evidence);
    bursts.retain(|burst| {
        let route = get_route(burst);
        // Until the first change after a restore, `snapshot` is the backup's.
        route.talker == talker.id
            && route.lineage >= snapshot.revision.lineage
            && talker.id != listener.id
            && get_distance_ms(burst) <= WINDOW_S * 1000
            && (route.channel.is_alert()
                || heard_channels.contains(&route.channel)
                || burst.count_played(listener.id.0).is_some())
    });
    bursts.sort_by_key(get_distance_ms);

    let (talker_name, listener_name) = (&talker.name, &listener.name);
    let describe_burst = |burst: &Burst| {
        let channel = snapshot.channels.get(&get_route(burst).channel);
        let channel = channel.map_or("an emergency", |channel| &channel.name);
        let text = narrator.describe_listener(burst, listener.id, String::new()).text;
        let mut sentence = format!("In {channel}, {listener_name}'s headset {text}.");
        let outage = narrator.describe_outage(talker.id, &burst.get_interval());
        if !outage.is_empty() {
            sentence +=
                &format!(" {talker_name}'s headset sent {} frames{outage}.", burst.frame_count);
        }
        sentence
    };
    let mut sentences = Vec::from_iter(bursts.iter().take(MAX_BURST_COUNT).map(describe_burst));
    if answers.answer_count == 0 {
        sentences.push("No receipt can be read, because no recorder answers.".into());
    } else if bursts.is_empty() {
        let mut channels = snapshot.iter_user_channels(talker);
        let is_kept = channels.any(|channel| {
            heard_channels.contains(&channel.id)
                && EvidenceLevel::from_channel(channel) > EvidenceLevel::Nothing
        });
        sentences.push(match is_kept {
            true => format!(
                "There is no receipt, and no stored burst of {talker_name} within {WINDOW_S} s."
            ),
            false => {
                "There is no receipt: only safety-critical and recorded channels have them.".into()
            }
        });
    }
    for user in [talker, listener] {
        let outage = narrator.describe_outage(user.id, &(time_ms..time_ms + 1000));
        if !sentences.iter().any(|sentence| sentence.contains(&outage)) {
            sentences.push(format!("{}'s headset was offline{outage}.", user.name));
        }
    }
    sentences.extend(answers.warnings);
    Ok(sentences)
}
