//! The two unidirectional streams that carry a connection's messages.

use std::collections::VecDeque;

use bytes::Bytes;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transfer::{MessageClass, TransferPiece, TransferQueue};
use quayvox_protocol::transport::Identity;
use quinn_proto::{Connection, Dir, ReadError, StreamId, WriteError};

use super::framing::{
    MessageDecoder, OversizedMessage, encode_fragment_header, encode_header, get_max_message_size,
};

const MIN_BACKLOG_LIMIT: usize = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub(super) enum StreamError {
    #[error(transparent)]
    Oversized(#[from] OversizedMessage),
    #[error("the backlog of unsent messages exceeds {0} bytes")]
    Backlog(usize),
    #[error("the peer closed a message stream")]
    Closed,
}

pub(super) struct MessageStreams {
    send_stream: Option<StreamId>,
    receive_stream: Option<StreamId>,
    send_limit: usize,
    receive_limit: usize,
    /// Chunks that flow control has not yet admitted.
    backlog: VecDeque<Bytes>,
    backlog_size: usize,
    decoder: MessageDecoder,
    /// `None` on a headset's connection, and if the peer knows no fragments.
    pub transfers: Option<Box<TransferQueue>>,
}

impl MessageStreams {
    pub fn new(local: Identity, peer: Identity, has_fragments: bool) -> Self {
        let has_headset = [local, peer].iter().any(|end| matches!(end, Identity::Headset { .. }));
        Self {
            send_stream: None,
            receive_stream: None,
            send_limit: get_max_message_size(local, peer),
            receive_limit: get_max_message_size(peer, local),
            backlog: VecDeque::new(),
            backlog_size: 0,
            decoder: MessageDecoder::default(),
            transfers: (has_fragments && !has_headset).then(Box::default),
        }
    }

    pub fn queue_message(
        &mut self,
        message: Bytes,
        class: MessageClass,
    ) -> Result<(), StreamError> {
        let header = encode_header(message.len(), self.send_limit)?;
        let backlog_limit = self.send_limit.max(MIN_BACKLOG_LIMIT);
        let bulk_size = self.transfers.as_ref().map_or(0, |transfers| transfers.get_queued_size());
        if self.backlog_size + bulk_size > backlog_limit {
            return Err(StreamError::Backlog(backlog_limit));
        }
        let message = match &mut self.transfers {
            Some(transfers) => transfers.push_message(message, class),
            None => Some(message),
        };
        if let Some(message) = message {
            self.append_frame(&header, message);
        }
        Ok(())
    }

    fn append_frame(&mut self, header: &[u8], body: Bytes) {
        self.backlog_size += header.len() + body.len();
        let chunks = [Bytes::copy_from_slice(header), body];
        self.backlog.extend(chunks.into_iter().filter(|chunk| !chunk.is_empty()));
    }

    pub fn write_backlog(
        &mut self,
        now: LocalTime,
        connection: &mut Connection,
    ) -> Result<(), StreamError> {
        while let Some(piece) =
            self.transfers.as_mut().and_then(|transfers| transfers.poll_piece(now))
        {
            let (header, body) = match piece {
                TransferPiece::Message(message) => {
                    (encode_header(message.len(), self.send_limit)?, message)
                }
                TransferPiece::Fragment { data, is_last } => {
                    (encode_fragment_header(data.len(), is_last), data)
                }
            };
            self.append_frame(&header, body);
        }
        while !self.backlog.is_empty() {
            self.send_stream = self.send_stream.or_else(|| connection.streams().open(Dir::Uni));
            let mut stream = connection.send_stream(self.send_stream.ok_or(StreamError::Closed)?);
            match stream.write_chunks(self.backlog.as_mut_slices().0) {
                Ok(written) => {
                    self.backlog_size -= written.bytes;
                    self.backlog.drain(..written.chunks);
                }
                Err(WriteError::Blocked) => break,
                Err(_) => return Err(StreamError::Closed),
            }
        }
        Ok(())
    }

    pub fn read_messages(
        &mut self,
        connection: &mut Connection,
        mut deliver: impl FnMut(Bytes),
    ) -> Result<(), StreamError> {
        self.receive_stream = self.receive_stream.or_else(|| connection.streams().accept(Dir::Uni));
        let Some(id) = self.receive_stream else { return Ok(()) };
        let mut stream = connection.recv_stream(id);
        // Dropping `chunks` returns the flow-control credit.
        let mut chunks = stream.read(true).map_err(|_| StreamError::Closed)?;
        loop {
            match chunks.next(usize::MAX) {
                Ok(Some(chunk)) => self.decoder.push_bytes(&chunk.bytes),
                Err(ReadError::Blocked) => return Ok(()),
                Ok(None) | Err(_) => return Err(StreamError::Closed),
            }
            while let Some(message) = self.decoder.pop_message(self.receive_limit)? {
                deliver(message);
            }
        }
    }
}
