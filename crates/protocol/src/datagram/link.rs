//! One end of an encrypted datagram link.

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use ring::hmac;

use super::continuation::FrameOffset;
use super::header::HEADER_SIZE;
use super::record::encode_continuation;
use super::replay::ReplayWindow;
use super::{
    DatagramError, Header, LinkClock, LinkIndex, PeerTime, Record, Records, RelayWarning,
    SessionAddress,
};
use super::{Frame, FrameAge, Stamp};
use crate::machine::MAX_DATAGRAM_SIZE;
use crate::time::LocalTime;
use crate::transport::VoiceKeys;

const TAG_SIZE: usize = 16;
const RECORDS_OFFSET: usize = HEADER_SIZE + size_of::<u64>();
/// AES-GCM's confidentiality limit for datagrams of at most 2 KiB (RFC 9001, appendix B.1.1).
const DATAGRAMS_PER_KEY: u64 = 1 << 28;

/// The second link may be a tunnel with a small MTU. IPv4 guarantees a UDP payload of this size.
const MAX_SECOND_LINK_DATAGRAM_SIZE: usize = 548;

fn derive_secret(secret: &[u8; 16], label: &[u8]) -> [u8; 16] {
    let derived = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret), label);
    *derived.as_ref().first_chunk().expect("HMAC-SHA256 has 32 bytes")
}

/// Returns the key for the counters from `epoch * DATAGRAMS_PER_KEY`.
#[cold]
fn derive_key(secret: &[u8; 16], epoch: u64) -> LessSafeKey {
    let bytes = if epoch == 0 { secret } else { &derive_secret(secret, &epoch.to_be_bytes()) };
    LessSafeKey::new(UnboundKey::new(&AES_128_GCM, bytes).expect("key has 128 bits"))
}

/// Builds a datagram in the caller's buffer.
pub struct DatagramWriter<'a> {
    buffer: &'a mut [u8],
    length: usize,
}

impl<'a> DatagramWriter<'a> {
    /// Panics if `buffer` is shorter than `MAX_DATAGRAM_SIZE`.
    #[inline]
    pub fn new(buffer: &'a mut [u8]) -> Self {
        Self::for_link(buffer, LinkIndex::First)
    }

    /// Like `new`, with the size limit of `link`.
    #[inline]
    pub fn for_link(buffer: &'a mut [u8], link: LinkIndex) -> Self {
        let size = [MAX_DATAGRAM_SIZE, MAX_SECOND_LINK_DATAGRAM_SIZE][link as usize];
        Self { buffer: &mut buffer[..size], length: RECORDS_OFFSET }
    }

    /// Like `new`, for a datagram that stays `reserved_size` bytes below the maximum.
    #[inline]
    pub fn with_reserve(buffer: &'a mut [u8], reserved_size: usize) -> Self {
        Self { buffer: &mut buffer[..MAX_DATAGRAM_SIZE - reserved_size], length: RECORDS_OFFSET }
    }

    pub fn get_free_size(&self) -> usize {
        self.buffer.len() - TAG_SIZE - self.length
    }

    /// Appends `record`. Returns false, and appends nothing, if it does not fit.
    #[inline]
    pub fn push(&mut self, record: &Record<'_>) -> bool {
        let end = self.buffer.len() - TAG_SIZE;
        let size = record.encode(&mut self.buffer[self.length..end]);
        self.length += size.unwrap_or(0);
        size.is_some()
    }

    /// Like `push`, but encodes `frame` relative to `base` if it can, and otherwise makes it the base.
    /// `base` starts as `None`. Released programs skip such a continuation.
    pub fn push_compact_frame(
        &mut self,
        frame: &Frame<'_>,
        base: &mut Option<(Stamp, FrameAge)>,
    ) -> bool {
        let get_bound = |age: FrameAge| age.micros.saturating_add(age.error_micros);
        let offset = base.and_then(|(stamp, age)| {
            FrameOffset::from_stamps(&stamp, &frame.stamp)
                .filter(|offset| get_bound(offset.apply_to_age(age)) >= get_bound(frame.age))
        });
        let Some(offset) = offset else {
            let is_written = self.push(&Record::Frame(*frame));
            *base = is_written.then_some((frame.stamp, frame.age));
            return is_written;
        };
        let end = self.buffer.len() - TAG_SIZE;
        let size = encode_continuation(frame, offset, &mut self.buffer[self.length..end]);
        self.length += size.unwrap_or(0);
        size.is_some()
    }

    /// Returns the encoded size of the records so far.
    pub fn len(&self) -> usize {
        self.length - RECORDS_OFFSET
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

/// An authenticated datagram that was not received before.
#[derive(Debug)]
pub struct Opened<'a> {
    pub counter: u64,
    /// True if `counter` is the highest so far. Only such a datagram may change the peer's address.
    pub is_newest: bool,
    pub sent_at: PeerTime,
    pub records: Records<'a>,
}

impl Opened<'_> {
    pub fn get_warning(&self) -> RelayWarning {
        match self.records.clone().next() {
            Some(Ok(Record::Warning(warning))) => warning,
            _ => RelayWarning::default(),
        }
    }
}

/// Create exactly one per connection: a second one with the same keys would reuse nonces.
#[derive(Debug)]
#[repr(C)] // See `SEND_STATE_SIZE`.
pub struct Link {
    send_key: LessSafeKey,
    peer_session: SessionAddress,
    sent_count: u64,
    index: LinkIndex,
    receive_key: LessSafeKey,
    received_count: u64,
    replay_window: ReplayWindow,
    receive_epoch: u64,
    pub clock: LinkClock,
    secrets: VoiceKeys,
}

impl Link {
    /// `seal` uses only this many leading bytes, and `open` only the rest.
    pub const SEND_STATE_SIZE: usize = std::mem::offset_of!(Self, receive_key);

    /// `peer_session` is the address that the peer assigned to this link.
    pub fn new(keys: &VoiceKeys, peer_session: SessionAddress) -> Self {
        Self {
            send_key: derive_key(&keys.send, 0),
            receive_key: derive_key(&keys.receive, 0),
            receive_epoch: 0,
            secrets: keys.clone(),
            peer_session,
            sent_count: 0,
            index: LinkIndex::First,
            received_count: 0,
            replay_window: ReplayWindow::default(),
            clock: LinkClock::default(),
        }
    }

    /// Returns the same session's second link, which has its own keys, counters and clock. As with
    /// `new`, only one result may ever `seal`.
    pub fn derive_second_link(&self) -> Self {
        let [send, receive] = [self.secrets.send, self.secrets.receive]
            .map(|secret| derive_secret(&secret, b"second link"));
        Self {
            index: LinkIndex::Second,
            ..Self::new(&VoiceKeys { send, receive }, self.peer_session)
        }
    }

    #[inline]
    pub fn get_index(&self) -> LinkIndex {
        self.index
    }

    /// Encrypts the datagram in the writer's buffer, with `sent_at = now`. Returns its length.
    pub fn seal(&mut self, now: LocalTime, writer: DatagramWriter<'_>) -> usize {
        let DatagramWriter { buffer, length } = writer;
        let header =
            Header { link: self.index, session: self.peer_session, counter: self.sent_count }
                .encode();
        self.sent_count += 1;
        buffer[..HEADER_SIZE].copy_from_slice(&header);
        buffer[HEADER_SIZE..RECORDS_OFFSET].copy_from_slice(&now.as_micros().to_be_bytes());
        let nonce = Nonce::assume_unique_for_key(header);
        let tag = self
            .send_key
            .seal_in_place_separate_tag(nonce, Aad::empty(), &mut buffer[HEADER_SIZE..length])
            .expect("MAX_DATAGRAM_SIZE is within the AES-GCM input limit");
        buffer[length..length + TAG_SIZE].copy_from_slice(tag.as_ref());
        if self.sent_count.is_multiple_of(DATAGRAMS_PER_KEY) {
            self.send_key = derive_key(&self.secrets.send, self.sent_count / DATAGRAMS_PER_KEY);
        }
        length + TAG_SIZE
    }

    /// Authenticates `datagram`, checks it against the replay window, and decrypts it in place.
    pub fn open<'a>(
        &mut self,
        now: LocalTime,
        datagram: &'a mut [u8],
    ) -> Result<Opened<'a>, DatagramError> {
        let header = Header::parse(datagram)?;
        if !(RECORDS_OFFSET + TAG_SIZE..=MAX_DATAGRAM_SIZE).contains(&datagram.len()) {
            return Err(DatagramError::Malformed);
        }
        if !self.replay_window.is_fresh(header.counter) {
            return Err(DatagramError::Replayed);
        }
        let nonce = Nonce::assume_unique_for_key(header.encode());
        let epoch = header.counter / DATAGRAMS_PER_KEY;
        let adjacent_key = (epoch.abs_diff(self.receive_epoch) == 1)
            .then(|| Box::new(derive_key(&self.secrets.receive, epoch)));
        let plaintext = (adjacent_key.as_deref().unwrap_or(&self.receive_key))
            .open_in_place(nonce, Aad::empty(), &mut datagram[HEADER_SIZE..])
            .map_err(|_| DatagramError::Unauthenticated)?;
        if let Some(key) = adjacent_key.filter(|_| epoch > self.receive_epoch) {
            (self.receive_key, self.receive_epoch) = (*key, epoch);
        }
        let (sent_at, records) = plaintext.split_first_chunk().ok_or(DatagramError::Malformed)?;
        let sent_at = PeerTime(u64::from_be_bytes(*sent_at));
        let is_newest = self.replay_window.insert(header.counter);
        self.received_count += 1;
        self.clock.record_arrival(now, sent_at);
        Ok(Opened { counter: header.counter, is_newest, sent_at, records: Records::new(records) })
    }

    /// Returns the records of a `datagram` that `open` has decrypted in place.
    pub fn reread_records(datagram: &[u8]) -> Records<'_> {
        let end = datagram.len().saturating_sub(TAG_SIZE);
        Records::new(datagram.get(RECORDS_OFFSET..end).unwrap_or_default())
    }

    pub fn get_sent_count(&self) -> u64 {
        self.sent_count
    }

    pub fn get_received_count(&self) -> u64 {
        self.received_count
    }

    /// Returns how many datagrams the peer is known to have sent.
    pub fn get_expected_count(&self) -> u64 {
        self.replay_window.get_next_counter()
    }
}

#[test]
fn keys_rotate_at_the_limit_with_no_loss() {
    let (now, keys) = (LocalTime::MIN_START, VoiceKeys { send: [7; 16], receive: [7; 16] });
    let [mut sender, mut receiver] = [(); 2].map(|()| Link::new(&keys, SessionAddress::default()));
    for epoch in 1..4 {
        sender.sent_count = epoch * DATAGRAMS_PER_KEY - 2;
        let mut datagrams = [(); 4].map(|()| {
            let mut buffer = [0; MAX_DATAGRAM_SIZE];
            let length = sender.seal(now, DatagramWriter::new(&mut buffer));
            buffer[..length].to_vec()
        });
        let mut unrotated = Link::new(&keys, SessionAddress::default());
        (unrotated.receive_key, unrotated.receive_epoch) = (receiver.receive_key.clone(), epoch);
        assert!(unrotated.open(now, &mut datagrams[2].clone()).is_err());
        for index in [0, 2, 1, 3] {
            receiver.open(now, &mut datagrams[index]).unwrap();
        }
    }
}
