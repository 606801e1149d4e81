//! Makes a client a faulty talker: its records are mutated, and then sealed with its real keys.

use std::collections::BTreeMap;

use quayvox_protocol::datagram::*;
use quayvox_protocol::machine::MAX_DATAGRAM_SIZE;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::VoiceKeys;
use quayvox_routing::SiteId;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

pub struct RecordMutator {
    pub mutates_payloads: bool,
    /// The probability for each field of a frame's stamp, and of a supervision record.
    pub field_probability: f64,
    /// Added to the sequence of each frame.
    pub sequence_offset: u32,
    pub supervision_record_count: usize,
    /// Like release 0.2.1, it sends no `SupervisionRecord::run`.
    pub omits_run: bool,
    random: SmallRng,
    /// By key.
    links: BTreeMap<[u8; 16], Link>,
}

impl RecordMutator {
    pub fn new(seed: u64) -> Self {
        Self {
            mutates_payloads: false,
            field_probability: 0.0,
            sequence_offset: 0,
            supervision_record_count: 0,
            omits_run: false,
            random: SmallRng::seed_from_u64(seed),
            links: BTreeMap::new(),
        }
    }

    /// Must get every datagram that was sealed with `key`, so that the counters match.
    pub(super) fn mutate_datagram(&mut self, key: [u8; 16], datagram: &mut [u8]) -> Vec<u8> {
        let session = Header::parse(datagram).unwrap().session;
        let keys = VoiceKeys { send: key, receive: key };
        let mut link = self.links.remove(&key).unwrap_or_else(|| Link::new(&keys, session));
        let opened = link.open(LocalTime::MIN_START, datagram).unwrap();
        let mut buffer = vec![0; MAX_DATAGRAM_SIZE];
        let mut writer = DatagramWriter::new(&mut buffer);
        for record in opened.records {
            match record.unwrap() {
                Record::Frame(frame) => {
                    let payload = &self.mutate_payload(frame.payload.to_vec());
                    writer.push(&Record::Frame(self.mutate_frame(Frame { payload, ..frame })))
                }
                Record::Supervision(body) => self
                    .mutate_supervision_record(SupervisionRecord::parse(body).unwrap())
                    .write_record(&mut writer),
                record => writer.push(&record),
            };
        }
        let length = link.seal(LocalTime::from_micros(opened.sent_at.0), writer);
        self.links.insert(key, link);
        buffer.truncate(length);
        buffer
    }

    fn mutate_payload(&mut self, mut payload: Vec<u8>) -> Vec<u8> {
        let random = &mut self.random;
        let index = random.random_range(0..payload.len());
        match random.random_range(0..4) {
            _ if !self.mutates_payloads => {}
            // The table of contents selects the mode, the duration and the number of channels.
            0 => payload[0] = random.random(),
            1 => payload[index] ^= 1 << random.random_range(0..8),
            2 => random.fill(&mut payload[index..]),
            _ => payload.resize(random.random_range(0..=MAX_PAYLOAD_SIZE), random.random()),
        }
        payload
    }

    fn mutate_frame<'a>(&mut self, mut frame: Frame<'a>) -> Frame<'a> {
        let Frame { stamp, age, .. } = &mut frame;
        stamp.sequence = stamp.sequence.wrapping_add(self.sequence_offset);
        let (mut site, mut burst_index) = (0, stamp.burst_index.into());
        self.mutate_integers([&mut stamp.stream.0, &mut stamp.sequence, &mut site]);
        self.mutate_integers([&mut stamp.capture_micros, &mut stamp.next_due_micros]);
        self.mutate_integers([&mut age.micros, &mut age.error_micros, &mut burst_index]);
        (stamp.site, stamp.burst_index) = (Some(SiteId(site)), burst_index as u8);
        stamp.is_last ^= self.random.random_bool(self.field_probability);
        frame.is_recovered ^= self.random.random_bool(self.field_probability);
        frame
    }

    fn mutate_supervision_record(&mut self, mut record: SupervisionRecord) -> SupervisionRecord {
        use MemberRole::*;
        self.supervision_record_count += 1;
        record.run.take_if(|_| self.omits_run);
        self.mutate_integers([&mut record.stream.0, &mut record.timestamp_millis]);
        self.mutate_integers([&mut record.last_sequence, &mut record.age.micros]);
        let random = &mut self.random;
        if random.random_bool(self.field_probability) {
            (record.sent_mask, record.is_talking, record.has_device_fault) = random.random();
            record.role =
                *[Listener, OtherChannelSelected, Speaker, Departed].choose(random).unwrap();
        }
        if random.random_bool(self.field_probability) {
            record.echoes = (0..random.random_range(0..MAX_SUPERVISED_HEADSETS))
                .map(|_| (StreamId(random.random()), Echo::Timestamp(random.random())))
                .collect();
        }
        record
    }

    fn mutate_integers<const COUNT: usize>(&mut self, values: [&mut u32; COUNT]) {
        let random = &mut self.random;
        for value in values {
            *value = match random.random_range(0..3) {
                _ if !random.random_bool(self.field_probability) => continue,
                0 => *value ^ 1 << random.random_range(0..32),
                1 => value.wrapping_add_signed(random.random_range(-70..70)),
                _ => *[0, 1, u32::MAX / 2, u32::MAX].choose(random).unwrap(),
            };
        }
    }
}
