//! The gain between a stream and the sound card: the product of each control on the path, once.

use super::session::{ServerDevice, ServerSession, ServerStream};
use crate::sound::device::Direction;

/// Ends a cycle of filters.
const MAX_FILTER_DEPTH: usize = 4;

/// Returns the gain of a stream that reports `stream_volume` on `device`.
pub fn measure_gain(session: &mut ServerSession, device: &ServerDevice, stream_volume: f32) -> f32 {
    // The list has other programs' streams, so a reply that does not parse is no device fault.
    let streams = match device.filter_id {
        Some(_) => session.list_playback_streams().unwrap_or_default(),
        None => Vec::new(),
    };
    follow_filters(session, &streams, device, stream_volume, MAX_FILTER_DEPTH)
}

/// A filter, such as an echo canceller, is a sink that plays to others through streams of its own.
fn follow_filters(
    session: &mut ServerSession,
    streams: &[ServerStream],
    device: &ServerDevice,
    stream_volume: f32,
    remaining_depth: usize,
) -> f32 {
    if device.is_muted || device.volume == 0.0 {
        return 0.0;
    }
    let gain = stream_volume * if device.has_flat_volume { 1.0 } else { device.volume };
    let outputs = streams.iter().filter(|stream| {
        remaining_depth > 0 && device.filter_id.is_some() && stream.filter_id == device.filter_id
    });
    let gains = outputs.filter_map(|output| {
        let master =
            session.query_device(Some(output.device_index), None, Direction::Output).ok()?;
        let (factor, volume) = if output.is_muted {
            (0.0, 0.0)
        } else if !output.is_volume_writable {
            // The filter shows its master's volume as its own.
            (1.0, stream_volume)
        } else if device.delegates_volume {
            (gain / device.volume, output.volume)
        } else {
            (gain, output.volume)
        };
        Some(factor * follow_filters(session, streams, &master, volume, remaining_depth - 1))
    });
    gains.reduce(f32::max).unwrap_or(gain)
}
