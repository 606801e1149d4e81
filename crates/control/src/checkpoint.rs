//! The two encodings of a checkpoint. A peer gets the audit log's segments within it; the disk holds
//! them under their own keys, so that each is written once.

use std::sync::Arc;

use bytes::Bytes;
use imbl::Vector;
use prost::Message;

use crate::wire::{Checkpoint, LogPosition};
use crate::{AuditSegment, State};

pub(crate) struct CheckpointSource {
    /// Its `state` and `segment_digests` are empty.
    pub header: Checkpoint,
    pub state: State,
}

pub(crate) struct DiskCheckpoint {
    pub position: LogPosition,
    pub value: Bytes,
    pub segments: Vector<Arc<AuditSegment>>,
}

impl CheckpointSource {
    pub fn encode_for_peer(self) -> Bytes {
        Checkpoint { state: self.state.encode().into(), ..self.header }.encode_to_vec().into()
    }

    pub fn encode_for_disk(self) -> DiskCheckpoint {
        let segments = self.state.audit.get_segments().clone();
        let checkpoint = Checkpoint {
            state: self.state.encode_with_segments(&Vector::new()).into(),
            segment_digests: segments.iter().map(|segment| segment.digest).collect(),
            ..self.header
        };
        DiskCheckpoint {
            position: checkpoint.position,
            value: checkpoint.encode_to_vec().into(),
            segments,
        }
    }
}
