//! The panic boundary around one talker.

use quayvox_protocol::confinement::{enable_confinement, get_confined_panic_count};
use quayvox_protocol::datagram::{Delivery, FrameAge, StreamId};
use quayvox_routing::{Change, ChannelId, HeadsetId, Lineage, Operation, SiteId, Snapshot};

use super::*;

const LISTENER: UserId = UserId(1);
const FAULTY_TALKER: UserId = UserId(2);
const INTACT_TALKER: UserId = UserId(3);

#[test]
fn a_panic_in_one_talkers_playout_costs_only_that_talkers_frames() {
    enable_confinement();
    let mut operations = vec![Operation::add_site("site"), Operation::add_channel("crew")];
    for user in ["listener", "faulty", "intact"] {
        operations
            .extend([Operation::add_user(user), Operation::join_channel(user, "crew", false)]);
    }
    let snapshot = Snapshot::new(Lineage(1)).apply_change(&Change { operations }).unwrap().snapshot;
    let (view, mut now) = (snapshot.build_view(LISTENER), LocalTime::MIN_START);
    let config = HeadsetConfig::new(LISTENER, HeadsetId(1), SiteId(0), snapshot.topology.clone());
    let connections = Connections::new(&config, 1, now);
    let mut listener = Listener::new(&config, Volume::default(), now);
    let (mut outputs, mut played) = (Outputs::default(), BTreeMap::<_, Vec<_>>::new());
    for sequence in 0..30 {
        for talker in [FAULTY_TALKER, INTACT_TALKER].into_iter().filter(|_| sequence < 20) {
            let stamp = Stamp {
                route: snapshot.build_view(talker).unwrap().get_talk_route(ChannelId(1)).unwrap(),
                stream: StreamId(talker.0),
                sequence,
                capture_micros: now.as_micros() as u32,
                next_due_micros: 40_000,
                site: Some(SiteId(0)),
                burst_index: (sequence % 10) as u8,
                is_last: sequence % 10 == 9,
                level: Default::default(),
            };
            let (age, delivery) = (FrameAge::default(), Delivery::First);
            let frame = Frame { stamp, age, delivery, is_recovered: false, payload: &[] };
            let capture = CaptureTime { estimate: now - FRAME_DURATION, error_micros: 0 };
            listener.handle_frame(now, &frame, capture, view.as_ref(), &connections);
        }
        let record_frame = |stamp: Stamp, _, _, _: &mut Outputs| {
            let is_defect = stamp.route.talker == FAULTY_TALKER && stamp.sequence < 10;
            assert!(!is_defect, "a defect that each frame of a burst triggers");
            played.entry(stamp.route.talker).or_default().push(stamp.sequence);
        };
        listener.render(now, &mut [0.0; 960], (view.as_ref(), None), &mut outputs, record_frame);
        now += FRAME_DURATION;
    }
    assert!(get_confined_panic_count() > 0);
    assert_eq!(played[&INTACT_TALKER], Vec::from_iter(0..20));
    assert_eq!(played[&FAULTY_TALKER].last(), Some(&19));
}
