//! Two programs with copies of one credentials file.

use quayvox_headset::{Cue, Event};

use crate::testbed::*;

#[test]
fn the_earlier_of_two_clients_with_the_same_credentials_is_told_and_stays_off() {
    for start_gap_ms in [1, 20, 190, 210, 1000, 10_000] {
        let mut testbed = Testbed::start(2);
        testbed.restart_client(LISTENER);
        testbed.advance_millis(start_gap_ms);
        testbed.start_duplicate_client(LISTENER);
        testbed.advance_millis(3000);
        testbed.send_burst(10_000);
        let mut indices = [LISTENER, 2];
        let count_notices = |index: usize| {
            testbed.clients[index].count_events(|event| matches!(event, Event::Replaced))
        };
        if start_gap_ms < 1000 {
            // Either may yield.
            indices.sort_by_key(|index| count_notices(*index) == 0);
        }
        assert_eq!(indices.map(count_notices), [1, 0]);
        assert_eq!(indices.map(|index| testbed.get_alarms(index)), [vec![Cue::LinkLost], vec![]]);
        let played_counts = indices.map(|index| testbed.clients[index].iter_played().count());
        assert_eq!(played_counts, [0, testbed.clients[TALKER].iter_captured().count()]);
    }
}
