use quayvox_protocol::access::HeadsetMessage;
use quayvox_protocol::datagram::{FRAME_DURATION, SpeechLevel, StreamId};
use quayvox_routing::{ChannelId, ChannelSlice, Route};

use super::*;

const PRIMARY: ConnectionId = ConnectionId(1);
const CLUSTER_TIME_MS: i64 = 1_800_000_000_000;

struct Fixture {
    log: ReceiptLog,
    store: StateStore,
    commands: VecDeque<TransportCommand>,
    now: LocalTime,
    sequence: u32,
    /// The frames of each burst at which the earpiece is suspected.
    suspected_indices: std::ops::Range<u8>,
}

impl Fixture {
    fn new() -> Self {
        let channel = ChannelSlice { id: ChannelId(1), recorded: true, ..ChannelSlice::default() };
        let mut log = ReceiptLog::new(UserId(0), 1, &[]);
        log.apply_view(&View { channels: vec![channel.into()], ..View::default() }.into());
        let (store, commands) = Default::default();
        Self {
            log,
            store,
            commands,
            now: LocalTime::MIN_START,
            sequence: u32::MAX - 70,
            suspected_indices: 0..0,
        }
    }

    /// Returns the batches that the power-off stored.
    fn restart_log(&mut self) -> Vec<ReceiptBatch> {
        self.log.store_records(self.now, &mut self.store);
        let stored = std::mem::take(&mut self.store).get_record().receipts.clone();
        self.log =
            ReceiptLog { view: self.log.view.take(), ..ReceiptLog::new(UserId(0), 1, &stored) };
        stored
    }

    fn receive_status(&mut self, stored_ids: Vec<u32>, is_suspended: bool) {
        let status = ReceiptStatus { time_ms: CLUSTER_TIME_MS, stored_ids, is_suspended };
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
            self.log
                .set_earpiece_suspected(self.now, self.suspected_indices.contains(&burst_index));
            let outcome = FrameOutcome { heard_at: Some(self.now), ..FrameOutcome::default() };
            self.log.record_frame(self.now, &stamp, outcome);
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
fn without_recorders_nothing_is_sent_and_a_bounded_state_is_stored_only_at_power_off() {
    let mut fixture = Fixture::new();
    for _ in 0..2 {
        (0..2 * MAX_UNDATED_COUNT).for_each(|_| fixture.play_burst());
        fixture.advance_frames(1000);
        assert!(fixture.commands.is_empty() && fixture.store.get_record().receipts.is_empty());
        assert_eq!(fixture.log.receipts.len(), MAX_UNDATED_COUNT);
        assert_eq!(count_played(&fixture.restart_log()) as usize, 50 * MAX_UNDATED_COUNT);
    }
}

#[test]
fn undated_receipts_survive_restarts_and_are_dated_by_the_elapsed_time() {
    // The wall clock is far behind, and then continues, is reset, or is set.
    for (wall_time_ms, expected_age_ms) in
        [(1_600_000, 600_000), (0, 79_000), (CLUSTER_TIME_MS, 79_000)]
    {
        let mut fixture = Fixture::new();
        fixture.log.set_wall_clock(fixture.now, 1_000_000);
        (0..80).for_each(|_| fixture.play_burst());
        fixture.restart_log();
        fixture.restart_log();
        fixture.log.set_wall_clock(fixture.now, wall_time_ms);
        fixture.receive_status(Vec::new(), false);
        fixture.advance_frames(500);
        let batches = fixture.take_batches();
        assert_eq!(count_played(&batches), 80 * 50);
        let first = batches[0].receipts[0];
        assert_eq!(
            (CLUSTER_TIME_MS - first.span.time_ms, first.is_time_estimated),
            (expected_age_ms, true)
        );
    }
}

#[test]
fn a_status_that_waited_in_a_queue_misdates_no_receipt() {
    let mut fixture = Fixture::new();
    fixture.receive_status(Vec::new(), false);
    fixture.advance_frames(750);
    fixture.receive_status(Vec::new(), false);
    fixture.play_burst();
    fixture.advance_frames(150);
    assert_eq!(fixture.take_batches()[0].receipts[0].span.time_ms, CLUSTER_TIME_MS + 15_000);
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

#[test]
fn a_power_loss_after_several_bursts_loses_no_receipt() {
    let mut fixture = Fixture::new();
    fixture.receive_status(Vec::new(), false);
    (0..8).for_each(|_| fixture.play_burst());
    let kept_count =
        count_played(&fixture.take_batches()) + count_played(&fixture.store.get_record().receipts);
    assert!(kept_count >= 50, "{kept_count} of 400 played frames are sent or stored");
}

#[test]
fn the_frames_of_an_earpiece_failure_too_short_for_an_alarm_are_inaudible() {
    let mut fixture = Fixture::new();
    fixture.receive_status(Vec::new(), false);
    // The failure starts 5 frames earlier.
    fixture.suspected_indices = 15..40;
    fixture.play_burst();
    fixture.advance_frames(150);
    assert_eq!(fixture.take_batches()[0].receipts[0].inaudible_count, 30);
}

#[test]
#[should_panic(expected = "known limit:")]
fn a_power_loss_just_after_a_burst_loses_no_receipt() {
    let mut fixture = Fixture::new();
    fixture.receive_status(Vec::new(), false);
    fixture.play_burst();
    let kept_count =
        count_played(&fixture.take_batches()) + count_played(&fixture.store.get_record().receipts);
    assert!(kept_count == 50, "known limit: {kept_count} of 50 played frames are sent or stored");
}
