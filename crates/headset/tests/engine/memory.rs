//! The heap of the engines, the relays and the control node stays flat over a shift.

use quayvox_headset::TalkMode;

use crate::testbed::*;

/// Less than one byte per frame of the shortest measurement.
const MAX_GROWTH_BYTES: i64 = 16_384;

/// Each minute has one burst and one relay pause. Returns the heap's growth in bytes.
fn run_minutes(testbed: &mut Testbed, minute_count: usize) -> i64 {
    let allocations = allocation_counter::measure(|| {
        for index in 0..minute_count {
            testbed.paused_relay = Some(index % 2);
            testbed.advance_millis(300);
            testbed.paused_relay = None;
            testbed.send_burst(20_000);
            testbed.advance_millis(39_300);
            testbed.clients.iter_mut().for_each(|client| client.events = Vec::new());
        }
    });
    allocations.bytes_current
}

fn assert_flat_heap(minute_count: usize) {
    let mut testbed = Testbed::start(3);
    testbed.use_reference_links();
    testbed.clients.iter_mut().for_each(|client| client.amplitude = 0.0);
    testbed.set_talk_mode(2, TalkMode::OpenMicrophone);
    run_minutes(&mut testbed, (minute_count / 7).max(4));
    let growth_bytes = run_minutes(&mut testbed, minute_count);
    println!("the heap grew by {growth_bytes} bytes in {minute_count} minutes");
    assert!(growth_bytes <= MAX_GROWTH_BYTES);
}

#[test]
fn heap_is_flat_over_six_minutes() {
    assert_flat_heap(6);
}

#[test]
#[ignore = "simulates eight hours"]
fn heap_is_flat_after_the_first_hour_of_a_shift() {
    assert_flat_heap(7 * 60);
}
