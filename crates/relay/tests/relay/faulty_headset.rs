//! An enrolled headset sends mutated records and messages through its real links.

use quayvox_protocol::access::{Alert, AlertId, Attach, HeadsetMessage};
use quayvox_protocol::datagram::*;
use quayvox_protocol::machine::MAX_DATAGRAM_SIZE;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::NodeId;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::support::Cluster;

/// The header and `sent_at`.
const RECORDS_OFFSET: usize = 20;

fn mutate_bytes(bytes: &mut Vec<u8>, random: &mut SmallRng) {
    for _ in 0..random.random_range(0..4) {
        let index = random.random_range(0..bytes.len());
        match random.random_range(0..4) {
            0 => bytes[index] ^= 1 << random.random_range(0..8),
            1 => bytes[index] = *[0, 1, 0x7f, 0x80, 0xff].choose(random).unwrap(),
            2 => bytes[index] = random.random(),
            // Widens a variable-length integer.
            _ => drop(bytes.splice(index..index, vec![0xff; random.random_range(1..10)])),
        }
    }
}

fn build_mutated_record(stamp: Stamp, now: LocalTime, random: &mut SmallRng) -> Vec<u8> {
    let age = FrameAge { micros: 20_000, error_micros: 0 };
    let frame =
        Frame { stamp, age, delivery: Delivery::First, is_recovered: false, payload: &[7; 8] };
    let records = [Record::Frame(frame), Record::Nack(stamp.get_id()), Record::End(stamp.get_id())];
    let mut buffer = [0; MAX_DATAGRAM_SIZE];
    let mut writer = DatagramWriter::new(&mut buffer);
    writer.push(records.choose(random).unwrap());
    let length = writer.len();
    let mut bytes = match random.random_range(0..4) {
        0 => (0..random.random_range(3..60)).map(|_| random.random_range(0..24)).collect(),
        1 => {
            [&[4, 16][..], &now.as_micros().to_be_bytes(), &now.as_micros().to_be_bytes()].concat()
        }
        _ => buffer[RECORDS_OFFSET..][..length].to_vec(),
    };
    mutate_bytes(&mut bytes, random);
    bytes[1] = bytes.len() as u8 - 2;
    bytes
}

fn build_mutated_message(random: &mut SmallRng) -> Option<HeadsetMessage> {
    let id = AlertId { user: random.random_range(0..6), nonce: random.random_range(0..4) };
    let messages = [
        HeadsetMessage::Attach(Attach::default()),
        HeadsetMessage::ViewApplied(quayvox_routing::Revision::new(1, 1).into()),
        HeadsetMessage::RequestView(()),
        HeadsetMessage::Statistics(Default::default()),
        HeadsetMessage::RaiseAlert(id.nonce),
        HeadsetMessage::AcknowledgeAlert(id),
        HeadsetMessage::OfferAlert(Alert { id, age_ms: u64::MAX, site: 1, ..Alert::default() }),
    ];
    let mut bytes = messages.choose(random).unwrap().clone().into_bytes().to_vec();
    mutate_bytes(&mut bytes, random);
    HeadsetMessage::decode(&bytes).ok()
}

fn check_seed(seed: u64) {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut cluster =
        Cluster::start(2, 2, &[("a", &[1, 2]), ("a", &[3, 4]), ("a", &[1, 2]), ("a", &[2, 1])]);
    for _ in 0..500 {
        let (now, headset) = (cluster.now, &mut cluster.headsets[0]);
        let stamp = headset.create_stamp();
        let bytes: Vec<_> =
            (0..4).flat_map(|_| build_mutated_record(stamp, now, &mut random)).collect();
        let records: Vec<_> = Records::new(&bytes).flatten().collect();
        let wrong_time =
            LocalTime::from_micros(random.random::<u64>() >> random.random_range(0..64));
        let sent_at =
            if seed.is_multiple_of(2) && random.random_bool(0.02) { wrong_time } else { now };
        headset.send_records(sent_at, NodeId(random.random_range(1..=2)), &records);
        if let Some(message) =
            build_mutated_message(&mut random).filter(|_| random.random_bool(0.05))
        {
            cluster.send_message(0, message);
        }
        cluster.run_for_ms(4);
    }
    cluster.run_for_ms(400);
    cluster.take_frame_counts();
    cluster.send_frames(2, 10);
    assert_eq!(cluster.take_frame_counts()[1..], [10, 0, 10], "seed {seed}");
}

#[test]
fn a_faulty_headset_does_not_disturb_its_crew() {
    (0..40).for_each(check_seed);
}

#[test]
#[ignore = "takes minutes"]
fn a_faulty_headset_does_not_disturb_its_crew_over_many_seeds() {
    (40..10_000).for_each(check_seed);
}
