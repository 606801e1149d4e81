use quayvox_protocol::access::HeadsetMessage;
use quayvox_protocol::datagram::{FRAME_DURATION, SpeechLevel, StreamId};
use quayvox_routing::{ChannelId, ChannelSlice, Route};

use super::*;

const PRIMARY: ConnectionId = ConnectionId(1);

struct Fixture {
    log: ReceiptLog,
    store: StateStore,
    commands: VecDeque<TransportCommand>,
    now: LocalTime,
    sequence: u32,
}

impl Fixture {
    fn new() -> Self {
        let channel = ChannelSlice { id: ChannelId(1), recorded: true, ..ChannelSlice::default() };
        let (revision, user, patched, call) = Default::default();
        let mut log = ReceiptLog::new(UserId(0), 1, &[]);
        log.apply_view(
            &View { revision, user, channels: vec![channel.into()], patched, call }.into(),
        );
        let (store, commands) = Default::default();
        Self { log, store, commands, now: LocalTime::MIN_START, sequence: u32::MAX - 70 }
    }

    fn receive_status(&mut self, stored_ids: Vec<u32>, is_suspended: bool) {
        let status = ReceiptStatus { time_ms: 1_800_000_000_000, stored_ids, is_suspended };
        self.log.handle_status(self.now, &status, &mut self.store);
    }

    /// Runs the timers, with statistics every 10 s.
    fn advance_frames(&mut self, frame_count: u32) {
        for _ in 0..frame_count {
            self.now += FRAME_DURATION;
            let Self { log, store, commands, now, .. } = self;
            if now.as_micros().is_multiple_of(10_000_000) {
                log.send_with_statistics(*now, PRIMARY, store, commands);
            }
            if log.poll_timeout().is_some_and(|time| time <= *now) {
                log.handle_timeout(*now, Some(PRIMARY), store, commands);
                assert!(log.poll_timeout().is_none_or(|time| time > *now));
            }
        }
    }

    /// Plays a burst of 1 s.
    fn play_burst(&mut self) {
        for burst_index in 0..50 {
            self.sequence = self.sequence.wrapping_add(1);
            let stamp = Stamp {
                route: Route { talker: UserId(2), channel: ChannelId(1), ..Route::default() },
                stream: StreamId(7),
                sequence: self.sequence,
                capture_micros: 0,
                next_due_micros: 0,
                site: None,
                burst_index,
                is_last: burst_index == 49,
                level: SpeechLevel::UNKNOWN,
            };
            self.log.record_frame(self.now, &stamp, FrameOutcome::default());
            self.advance_frames(1);
        }
    }

    fn take_batches(&mut self) -> Vec<ReceiptBatch> {
        let decode_batch = |command| match command {
            TransportCommand::Send { message, .. }
                if message.len() <= ReceiptBatch::MAX_SIZE
                    && let Ok(HeadsetMessage::Receipts(batch)) =
                        HeadsetMessage::decode(&message) =>
            {
                batch
            }
            other => panic!("unexpected {other:?}"),
        };
        self.commands.drain(..).map(decode_batch).collect()
    }
}

fn count_played(batches: &[ReceiptBatch]) -> u32 {
    batches.iter().flat_map(|batch| &batch.receipts).map(|receipt| receipt.played_count).sum()
}

#[test]
fn during_speech_receipts_leave_only_with_statistics() {
    let mut fixture = Fixture::new();
    fixture.receive_status(Vec::new(), false);
    for second in 1..=23 {
        fixture.play_burst();
        let batches = fixture.take_batches();
        let expected = match second {
            10 => (1, 400),
            20 => (1, 500),
            _ => (0, 0),
        };
        assert_eq!((batches.len(), count_played(&batches)), expected, "second {second}");
    }
    fixture.advance_frames(100);
    assert_eq!(count_played(&fixture.take_batches()), 250);
}

#[test]
fn nothing_is_sent_or_stored_without_recorders() {
    let mut fixture = Fixture::new();
    (0..2 * MAX_UNDATED_COUNT).for_each(|_| fixture.play_burst());
    fixture.advance_frames(1000);
    fixture.log.store_records(fixture.now, &mut fixture.store);
    assert!(fixture.commands.is_empty() && fixture.store.get_record().receipts.is_empty());
    assert_eq!(fixture.log.receipts.len(), MAX_UNDATED_COUNT);
}

#[test]
fn receipts_wait_in_the_store_while_suspended_and_repeat_until_confirmed() {
    let mut fixture = Fixture::new();
    fixture.receive_status(Vec::new(), true);
    (0..30).for_each(|_| fixture.play_burst());
    fixture.advance_frames(100);
    assert!(fixture.commands.is_empty());
    assert_eq!(count_played(&fixture.store.get_record().receipts), 1500);

    fixture.receive_status(Vec::new(), false);
    fixture.advance_frames(250);
    assert_eq!(count_played(&fixture.take_batches()), 1500);
    fixture.advance_frames(1750);
    let repeated = fixture.take_batches();
    assert_eq!(count_played(&repeated), 1500);
    fixture.receive_status(repeated.iter().map(|batch| batch.id).collect(), false);
    fixture.advance_frames(5000);
    assert!(fixture.commands.is_empty() && fixture.store.get_record().receipts.is_empty());
}

#[test]
fn frames_are_inaudible_from_shortly_before_the_earpiece_is_reported_lost() {
    let mut fixture = Fixture::new();
    (0..2).for_each(|_| fixture.play_burst());
    fixture.receive_status(Vec::new(), false);
    for is_lost in [true, false] {
        fixture.log.record_alarm(fixture.now, Cue::EarpieceLost, is_lost, None);
        fixture.play_burst();
    }
    fixture.advance_frames(100);
    let [batch] = &fixture.take_batches()[..] else { panic!("expected one batch") };
    assert!(batch.receipts.iter().map(|receipt| receipt.inaudible_count).eq([20, 50, 50, 0]));
    assert_eq!(batch.alarms[1].time_ms - batch.alarms[0].time_ms, 1000);
}
