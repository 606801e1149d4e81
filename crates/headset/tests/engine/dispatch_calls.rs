//! `call_dispatch`.

use quayvox_headset::{CallState, Event};
use quayvox_protocol::access::DeviceFaults;
use quayvox_routing::Operation;
use quayvox_routing::operation::UpdateUser;

use crate::testbed::*;

const WORKERS: [usize; 3] = [0, 1, 2];
const LOCAL: usize = 3;
const GLOBAL: usize = 4;
const REMOTE: usize = 5;

/// Each headset is at site 0. `GLOBAL` dispatches for all sites.
fn start_testbed() -> Testbed {
    let mut testbed = Testbed::start(6);
    let dispatchers = [(LOCAL, Some("site-0")), (GLOBAL, None), (REMOTE, Some("site-1"))];
    testbed.apply_change(dispatchers.map(|(index, site)| {
        let (user, site) = (format!("user-{index}"), site.map(String::from));
        Operation::from(UpdateUser { user, site, dispatcher: Some(true), ..Default::default() })
    }));
    testbed.advance_millis(1000);
    testbed
}

fn find_partner(testbed: &Testbed, index: usize) -> Option<usize> {
    Some(testbed.clients[index].engine.get_status(testbed.now).call?.partner.0 as usize - 1)
}

/// Returns the callee's index, or the reason for the refusal.
fn call_dispatch(testbed: &mut Testbed, index: usize) -> Result<usize, String> {
    testbed.clear_events();
    testbed.clients[index].engine.call_dispatch(testbed.now).unwrap();
    testbed.advance_millis(3500);
    find_partner(testbed, index).ok_or_else(|| {
        let reason = testbed.clients[index].events.iter().find_map(|(_, event)| match event {
            Event::RequestRefused { reason, .. } => Some(reason.clone()),
            _ => None,
        });
        reason.unwrap()
    })
}

#[test]
fn calls_the_sites_dispatcher_and_then_another_if_that_one_does_not_answer() {
    let mut testbed = start_testbed();
    assert_eq!(call_dispatch(&mut testbed, 0), Ok(LOCAL));
    assert_eq!(testbed.find_listeners(0), [LOCAL]);
    assert_eq!(call_dispatch(&mut testbed, 0), Ok(GLOBAL));
    testbed.advance_millis(35_000);
    assert_eq!(find_partner(&testbed, 0), None);
    assert_eq!(call_dispatch(&mut testbed, 0), Ok(LOCAL));
    testbed.clients[LOCAL].engine.answer_call(testbed.now).unwrap();
    testbed.advance_millis(500);
    testbed.clients[0].engine.hang_up(testbed.now);
    assert_eq!(call_dispatch(&mut testbed, 0), Ok(LOCAL));
}

#[test]
fn simultaneous_callers_reach_different_dispatchers_until_all_are_busy() {
    let mut testbed = start_testbed();
    for index in [0, 1] {
        testbed.clients[index].engine.call_dispatch(testbed.now).unwrap();
    }
    testbed.advance_millis(500);
    let mut partners = WORKERS.map(|index| find_partner(&testbed, index));
    partners.sort();
    assert_eq!(partners, [None, Some(LOCAL), Some(GLOBAL)]);
    assert!(call_dispatch(&mut testbed, 2).unwrap_err().contains("is in another call"));
}

#[test]
fn skips_dispatchers_who_are_offline_or_cannot_hear() {
    let mut testbed = start_testbed();
    let faults = DeviceFaults { is_earpiece_lost: true, ..Default::default() };
    testbed.clients[LOCAL].engine.set_device_faults(testbed.now, faults);
    testbed.advance_millis(2000);
    assert_eq!(call_dispatch(&mut testbed, 0), Ok(GLOBAL));
    testbed.clients[0].engine.hang_up(testbed.now);
    testbed.set_link_state(GLOBAL, LinkState::Down);
    testbed.advance_millis(5000);
    assert!(call_dispatch(&mut testbed, 0).unwrap_err().contains("no dispatcher"));
    assert_eq!(testbed.clients[0].engine.get_talk_channel(), Some(CREW));
}

#[test]
fn answers_the_dispatcher_who_is_calling() {
    let mut testbed = start_testbed();
    testbed.clients[GLOBAL].engine.call_user(testbed.now, "user-0").unwrap();
    testbed.advance_millis(500);
    assert_eq!(call_dispatch(&mut testbed, 0), Ok(GLOBAL));
    let call = testbed.clients[GLOBAL].engine.get_status(testbed.now).call.unwrap();
    assert_eq!(call.state, CallState::Active);
}

#[test]
fn without_a_majority_the_call_is_refused_and_the_channel_keeps_working() {
    let mut testbed = start_testbed();
    testbed.is_control_up = false;
    assert!(call_dispatch(&mut testbed, 0).unwrap_err().contains("control node"));
    assert_eq!(testbed.find_listeners(0), [1, 2, LOCAL, GLOBAL, REMOTE]);
}

#[test]
fn a_dispatcher_who_answers_an_emergency_is_called_last() {
    let mut testbed = start_testbed();
    testbed.clients[2].engine.raise_emergency(testbed.now);
    testbed.advance_millis(500);
    testbed.clients[LOCAL]
        .engine
        .answer_emergency(testbed.now, quayvox_routing::UserId(3))
        .unwrap();
    testbed.advance_millis(2000);
    assert_eq!(call_dispatch(&mut testbed, 0), Ok(GLOBAL));
    assert_eq!(call_dispatch(&mut testbed, 1), Ok(LOCAL));
}
