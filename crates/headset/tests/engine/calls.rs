//! Private calls.

use quayvox_headset::{CallState, Cue, Event, TalkError};
use quayvox_routing::Operation;
use quayvox_routing::operation::{SignIn, SignOut, UpdateUser};

use crate::testbed::*;

const CALLER: usize = 0;
const CALLEE: usize = 1;
const DRIVER: usize = 2;

/// The callee signals to the driver on the safety-critical channel. The caller shares `crew` with client 3.
fn start_testbed() -> Testbed {
    let mut testbed = Testbed::start(4);
    testbed
        .apply_change(["user-1", "user-2"].map(|user| Operation::move_user(user, "crew", "crane")));
    testbed.advance_millis(1000);
    testbed.clear_events();
    testbed
}

fn start_answered_call() -> Testbed {
    let mut testbed = start_testbed();
    testbed.clients[CALLER].engine.call_user(testbed.now, "USER-1").unwrap();
    testbed.advance_millis(200);
    assert_eq!(get_states(&testbed), [Some(CallState::Calling), Some(CallState::Ringing)]);
    assert_eq!(testbed.find_listeners(CALLEE), [DRIVER]);
    testbed.clients[CALLEE].engine.answer_call(testbed.now).unwrap();
    testbed.advance_millis(200);
    assert_eq!(get_states(&testbed), [Some(CallState::Active); 2]);
    testbed
}

fn get_states(testbed: &Testbed) -> [Option<CallState>; 2] {
    [CALLER, CALLEE]
        .map(|index| Some(testbed.clients[index].engine.get_status(testbed.now).call?.state))
}

fn count_calls(testbed: &Testbed) -> usize {
    testbed.control.get_state().snapshot.iter_calls().count()
}

#[test]
fn a_call_is_private_leaves_the_lift_audible_and_ends_when_idle() {
    let mut testbed = start_answered_call();
    assert_eq!(testbed.find_listeners(CALLEE), [CALLER]);
    testbed.advance_millis(20_000);
    assert_eq!(testbed.find_listeners(CALLER), [CALLEE]);
    testbed.clients[DRIVER].harmonic = 2;
    testbed.press_talk(CALLER);
    testbed.press_talk(DRIVER);
    testbed.advance_millis(1000);
    assert!(
        [1, 2].iter().all(|harmonic| testbed.clients[CALLEE].measure_harmonic(*harmonic) > 0.17)
    );
    testbed.clients[DRIVER].engine.release_talk(testbed.now);
    testbed.finish_burst(0);
    testbed.advance_millis(29_000);
    assert_eq!(count_calls(&testbed), 1);
    testbed.advance_millis(1500);
    assert_eq!((count_calls(&testbed), get_states(&testbed)), (0, [None; 2]));
    assert_eq!(testbed.find_listeners(CALLER), [3]);
    assert_eq!(testbed.clients[CALLEE].engine.get_talk_channel(), Some(CRANE));
    assert!(
        testbed.clients.iter().all(|client| client.find_cue_times(Cue::MemberDropped).is_empty())
    );
}

#[test]
fn a_press_right_after_the_command_reaches_only_the_callee_and_ends_with_the_call() {
    let mut testbed = start_testbed();
    let caller = &mut testbed.clients[CALLER].engine;
    caller.call_user(testbed.now, "user-1").unwrap();
    assert_eq!(caller.press_talk(testbed.now), Err(TalkError::CallPending));
    testbed.advance_millis(500);
    testbed.clients[CALLEE].engine.hang_up(testbed.now);
    testbed.advance_millis(500);
    assert!(!testbed.clients[CALLER].engine.is_talking());
    assert!(testbed.clients[CALLEE].iter_played().count() >= 20);
    assert_eq!(testbed.clients[3].iter_played().count(), 0);
}

#[test]
fn without_a_majority_a_hang_up_applies_locally_and_durably_and_a_new_call_is_refused() {
    let mut testbed = start_answered_call();
    testbed.is_control_up = false;
    testbed.clients[CALLEE].engine.hang_up(testbed.now);
    for _ in 0..2 {
        assert_eq!(testbed.find_listeners(CALLEE), [DRIVER]);
        assert_eq!(testbed.find_listeners(CALLER), [0; 0]);
        testbed.restart_client(CALLEE);
        testbed.advance_millis(2000);
    }
    testbed.clients[DRIVER].engine.call_user(testbed.now, "user-3").unwrap();
    testbed.advance_millis(3100);
    assert_eq!(testbed.clients[DRIVER].find_cue_times(Cue::RequestRefused).len(), 1);
    assert_eq!(testbed.find_listeners(DRIVER), [CALLEE]);
    testbed.is_control_up = true;
    testbed.advance_millis(15_000);
    assert_eq!(count_calls(&testbed), 0);
}

#[test]
fn a_call_that_starts_after_its_hang_up_or_timeout_is_ended() {
    for is_hung_up in [true, false] {
        let mut testbed = start_testbed();
        testbed.clients[CALLER].engine.call_user(testbed.now, "user-1").unwrap();
        if is_hung_up {
            testbed.clients[CALLER].engine.hang_up(testbed.now);
        }
        testbed.advance_until_commit();
        testbed.clients[CALLER].receives_messages = false;
        testbed.advance_millis(if is_hung_up { 100 } else { 3500 });
        assert_eq!(count_calls(&testbed), 1);
        assert_eq!(testbed.clients[CALLER].find_cue_times(Cue::RequestRefused), []);
        testbed.clients[CALLER].receives_messages = true;
        testbed.advance_millis(500);
        assert_eq!(count_calls(&testbed), 0);
        assert_eq!(testbed.find_listeners(CALLER), [3]);
    }
}

#[test]
fn a_call_to_a_busy_or_unknown_user_is_refused_with_the_reason() {
    let mut testbed = start_answered_call();
    for name in ["user-0", "nobody"] {
        testbed.clients[DRIVER].engine.call_user(testbed.now, name).unwrap();
        testbed.advance_millis(300);
        let is_refusal = |event: &Event| matches!(event, Event::RequestRefused { reason, .. } if reason.contains(name));
        assert_eq!(testbed.clients[DRIVER].count_events(is_refusal), 1);
        assert_eq!(testbed.find_listeners(DRIVER), [CALLEE]);
    }
}

#[test]
fn an_answer_moves_a_running_burst_to_the_call() {
    let mut testbed = start_testbed();
    testbed.clients[CALLER].engine.call_user(testbed.now, "user-1").unwrap();
    testbed.press_talk(CALLEE);
    testbed.advance_millis(300);
    testbed.clients[CALLEE].engine.answer_call(testbed.now).unwrap();
    testbed.advance_millis(100);
    testbed.clear_events();
    testbed.advance_millis(200);
    assert_eq!([CALLER, DRIVER].map(|index| testbed.clients[index].iter_played().count()), [10, 0]);
}

#[test]
fn a_restarted_party_resumes_the_call_or_is_told_that_it_has_ended() {
    for (party, partner, crew) in [(CALLER, CALLEE, 3), (CALLEE, CALLER, DRIVER)] {
        let mut testbed = start_answered_call();
        testbed.restart_client(party);
        testbed.advance_millis(2000);
        assert_eq!(testbed.find_listeners(party), [partner]);
        testbed.set_link_state(party, LinkState::Down);
        testbed.clients[partner].engine.hang_up(testbed.now);
        testbed.advance_millis(500);
        testbed.restart_client(party);
        testbed.advance_millis(2000);
        assert_eq!(testbed.clients[party].find_cue_times(Cue::CallEnded).len(), 1);
        assert_eq!(testbed.find_listeners(party), [crew]);
    }
}

#[test]
fn an_unanswered_call_ends_when_idle_although_its_caller_is_off() {
    let mut testbed = start_testbed();
    testbed.clients[CALLER].engine.call_user(testbed.now, "user-1").unwrap();
    testbed.advance_millis(200);
    testbed.set_link_state(CALLER, LinkState::Down);
    let call_counts = [29_000, 1500].map(|millis| {
        testbed.advance_millis(millis);
        count_calls(&testbed)
    });
    assert_eq!(call_counts, [1, 0]);
}

#[test]
fn a_refused_call_does_not_end_a_later_call_from_another_headset() {
    let mut testbed = start_testbed();
    testbed.add_second_headset(CALLER);
    testbed.is_control_up = false;
    testbed.advance_millis(5000);
    testbed.clients[CALLER].engine.call_user(testbed.now, "user-1").unwrap();
    testbed.advance_millis(3100);
    testbed.is_control_up = true;
    testbed.advance_millis(5000);
    testbed.clients[4].engine.call_user(testbed.now, "user-1").unwrap();
    testbed.advance_millis(1000);
    assert_eq!(count_calls(&testbed), 1);
}

#[test]
fn a_late_copy_of_a_rejected_or_finished_call_starts_no_call() {
    let call_counts = [true, false].map(|is_rejected| {
        let mut testbed = start_testbed();
        testbed.paused_relay = Some(1 - testbed.get_primary_index(CALLER));
        for index in if is_rejected { vec![DRIVER, CALLER] } else { vec![CALLER] } {
            testbed.clients[index].engine.call_user(testbed.now, "user-1").unwrap();
            testbed.advance_millis(100);
        }
        testbed.clients[CALLEE].engine.hang_up(testbed.now);
        let name = Some("anna".into());
        testbed.apply_change([
            UpdateUser { user: "user-0".into(), name, ..Default::default() }.into()
        ]);
        // A control node remembers the reply to each headset's last request.
        testbed.clients[CALLER].engine.call_user(testbed.now, "nobody").unwrap();
        testbed.advance_millis(100);
        testbed.paused_relay = None;
        testbed.advance_millis(500);
        count_calls(&testbed)
    });
    assert_eq!(call_counts, [0, 0]);
}

#[test]
fn two_users_who_call_each_other_share_one_call() {
    let mut testbed = start_testbed();
    testbed.clients[CALLER].engine.call_user(testbed.now, "user-1").unwrap();
    testbed.advance_millis(500);
    testbed.clients[CALLEE].engine.call_user(testbed.now, "user-0").unwrap();
    testbed.advance_millis(500);
    assert_eq!([CALLER, CALLEE].map(|index| testbed.find_listeners(index)), [[CALLEE], [CALLER]]);
}

#[test]
fn a_call_that_is_hung_up_ends_although_the_next_one_is_rejected() {
    let mut testbed = start_testbed();
    let caller = &mut testbed.clients[CALLER].engine;
    caller.call_user(testbed.now, "user-1").unwrap();
    caller.hang_up(testbed.now);
    caller.call_user(testbed.now, "nobody").unwrap();
    testbed.advance_millis(1000);
    assert_eq!(count_calls(&testbed), 0);
}

#[test]
fn a_call_back_replaces_a_call_that_was_declined_without_a_majority() {
    let mut testbed = start_testbed();
    testbed.clients[CALLER].engine.call_user(testbed.now, "user-1").unwrap();
    testbed.advance_millis(500);
    testbed.is_control_up = false;
    testbed.advance_millis(5000);
    testbed.clients[CALLEE].engine.hang_up(testbed.now);
    testbed.advance_millis(3100);
    testbed.is_control_up = true;
    testbed.advance_millis(4000);
    assert_eq!(count_calls(&testbed), 1);
    testbed.clients[CALLEE].engine.call_user(testbed.now, "user-0").unwrap();
    testbed.advance_millis(2000);
    assert_eq!(testbed.find_listeners(CALLEE), [CALLER]);
}

#[test]
fn an_unconfirmed_call_back_is_ended_unless_the_user_has_answered() {
    let call_counts = [false, true].map(|is_answered| {
        let mut testbed = start_testbed();
        testbed.clients[CALLER].engine.call_user(testbed.now, "user-1").unwrap();
        testbed.advance_millis(500);
        testbed.clients[CALLEE].engine.call_user(testbed.now, "user-0").unwrap();
        testbed.advance_until_commit();
        testbed.clients[CALLEE].receives_messages = false;
        testbed.advance_millis(3500);
        if is_answered {
            testbed.clients[CALLEE].engine.answer_call(testbed.now).unwrap();
        }
        testbed.clients[CALLEE].receives_messages = true;
        testbed.advance_millis(1000);
        count_calls(&testbed)
    });
    assert_eq!(call_counts, [0, 1]);
}

/// Returns the index of a pooled device that `holder` has left signed in. Bo has a badge.
fn add_held_device(testbed: &mut Testbed, holder: &str) -> usize {
    testbed.add_badge_user("bo", "crew");
    let index = testbed.add_pooled_device("unit");
    testbed.apply_change([SignIn { device: "unit".into(), user: holder.into() }.into()]);
    testbed.advance_millis(500);
    index
}

#[test]
fn a_call_on_personal_headsets_outlasts_a_change_of_a_pooled_devices_holder() {
    let changes: [fn(&mut Testbed, usize); 4] = [
        |testbed, unit| testbed.clients[unit].engine.sign_in(testbed.now, "badge-of-bo").unwrap(),
        |testbed, unit| testbed.clients[unit].engine.sign_in(testbed.now, "unknown").unwrap(),
        |testbed, unit| testbed.clients[unit].engine.sign_out(testbed.now).unwrap(),
        |testbed, _| testbed.apply_change([SignOut { device: "unit".into() }.into()]),
    ];
    for (change_index, change_holder) in changes.into_iter().enumerate() {
        for (holder, is_answered) in
            [("user-0", true), ("user-1", true), ("user-0", false), ("user-1", false)]
        {
            let mut testbed = start_testbed();
            let unit = add_held_device(&mut testbed, holder);
            testbed.clients[CALLER].engine.call_user(testbed.now, "user-1").unwrap();
            testbed.advance_millis(200);
            if is_answered {
                testbed.clients[CALLEE].engine.answer_call(testbed.now).unwrap();
            }
            testbed.press_talk(CALLER);
            testbed.advance_millis(200);
            change_holder(&mut testbed, unit);
            testbed.advance_millis(500);
            testbed.clear_events();
            testbed.finish_burst(500);
            let case = format!("change {change_index}, holder {holder}, is_answered {is_answered}");
            assert!(testbed.clients[CALLEE].iter_played().count() >= 24, "{case}");
            assert_eq!(testbed.find_listeners(CALLER), [CALLEE], "{case}");
            assert_eq!(
                testbed.find_listeners(CALLEE),
                [if is_answered { CALLER } else { DRIVER }],
                "{case}"
            );
        }
    }
}

#[test]
fn a_call_on_a_pooled_device_ends_when_an_operator_signs_its_holder_out() {
    for holder in [CALLER, CALLEE] {
        let mut testbed = start_testbed();
        let mut parties = [CALLER, CALLEE];
        parties[holder] = add_held_device(&mut testbed, &format!("user-{holder}"));
        testbed.clients[parties[0]].engine.call_user(testbed.now, "user-1").unwrap();
        testbed.advance_millis(200);
        testbed.clients[parties[1]].engine.answer_call(testbed.now).unwrap();
        testbed.advance_millis(200);
        testbed.apply_change([SignOut { device: "unit".into() }.into()]);
        assert_eq!(count_calls(&testbed), 0);
    }
}

#[test]
fn a_hang_up_that_a_sign_out_overtakes_ends_the_continued_call() {
    let mut testbed = start_answered_call();
    add_held_device(&mut testbed, "user-0");
    testbed.submit_change([SignOut { device: "unit".into() }.into()]);
    testbed.advance_until_commit();
    testbed.clients[CALLEE].engine.hang_up(testbed.now);
    testbed.advance_millis(1000);
    assert_eq!((count_calls(&testbed), get_states(&testbed)), (0, [None; 2]));
}

#[test]
fn an_answer_that_timed_out_reaches_the_caller_after_the_outage() {
    let mut testbed = start_testbed();
    testbed.clients[CALLER].engine.call_user(testbed.now, "user-1").unwrap();
    testbed.advance_millis(200);
    testbed.clients[CALLEE].drops_requests = true;
    testbed.clients[CALLEE].engine.answer_call(testbed.now).unwrap();
    testbed.advance_millis(4000);
    testbed.clients[CALLEE].drops_requests = false;
    testbed.advance_millis(6000);
    assert_eq!(get_states(&testbed), [Some(CallState::Active); 2]);
}

#[test]
fn a_hang_up_out_of_coverage_ends_the_continued_call_but_no_new_one() {
    for (is_answered, has_new_call) in [(false, false), (true, false), (true, true)] {
        let mut testbed = start_testbed();
        add_held_device(&mut testbed, "user-0");
        testbed.clients[CALLER].engine.call_user(testbed.now, "user-1").unwrap();
        testbed.advance_millis(200);
        if is_answered {
            testbed.clients[CALLEE].engine.answer_call(testbed.now).unwrap();
            testbed.advance_millis(200);
        }
        testbed.set_link_state(CALLEE, LinkState::Down);
        testbed.clients[CALLEE].drops_requests = true;
        testbed.clients[CALLEE].engine.hang_up(testbed.now);
        if has_new_call {
            testbed.clients[CALLER].engine.call_user(testbed.now, "user-1").unwrap();
        }
        testbed.advance_millis(4000);
        testbed.apply_change([SignOut { device: "unit".into() }.into()]);
        testbed.restart_client(CALLEE);
        testbed.advance_millis(3000);
        assert_eq!(count_calls(&testbed), usize::from(has_new_call), "is_answered {is_answered}");
    }
}

#[test]
fn a_continued_call_stays_hung_up_after_a_restart_without_a_majority() {
    let mut testbed = start_answered_call();
    add_held_device(&mut testbed, "user-0");
    testbed.set_link_state(CALLEE, LinkState::Down);
    testbed.clients[CALLEE].drops_requests = true;
    testbed.clients[CALLEE].engine.hang_up(testbed.now);
    testbed.apply_change([SignOut { device: "unit".into() }.into()]);
    testbed.is_control_up = false;
    testbed.restart_client(CALLEE);
    testbed.advance_millis(3000);
    assert_eq!(get_states(&testbed), [Some(CallState::Active), None]);
    assert_eq!(testbed.find_listeners(CALLER), [0; 0]);
    testbed.send_burst(1000);
    assert_ne!(testbed.clients[CALLER].find_cue_times(Cue::NotHeard), []);
    testbed.is_control_up = true;
    testbed.advance_millis(12_000);
    assert_eq!(count_calls(&testbed), 0);
}

#[test]
fn a_caller_is_told_when_the_other_party_hangs_up_without_a_majority() {
    let mut testbed = Testbed::start(2);
    testbed.clients[TALKER].engine.call_user(testbed.now, "user-1").unwrap();
    testbed.advance_millis(500);
    testbed.clients[LISTENER].engine.answer_call(testbed.now).unwrap();
    testbed.advance_millis(500);
    let call = testbed.clients[TALKER].engine.get_status(testbed.now).call;
    assert_eq!(call.unwrap().state, CallState::Active);
    testbed.is_control_up = false;
    testbed.clear_events();
    testbed.clients[LISTENER].engine.hang_up(testbed.now);
    testbed.send_burst(4000);
    let is_heard = testbed.clients[LISTENER].iter_played().count() > 0;
    let has_cue = [Cue::CallEnded, Cue::NotHeard, Cue::NoListeners]
        .into_iter()
        .any(|cue| !testbed.clients[TALKER].find_cue_times(cue).is_empty());
    assert!(is_heard || has_cue, "the caller is not heard, and has no cue");
}

#[test]
fn a_call_outlasts_a_change_of_holder_after_a_rename_or_during_a_restart() {
    let results = [true, false].map(|is_renamed| {
        let mut testbed = start_answered_call();
        add_held_device(&mut testbed, "user-0");
        if is_renamed {
            let (user, name) = ("user-0".into(), Some("dora".into()));
            testbed.apply_change([UpdateUser { user, name, ..Default::default() }.into()]);
        } else {
            testbed.set_link_state(CALLEE, LinkState::Down);
        }
        testbed.apply_change([SignOut { device: "unit".into() }.into()]);
        testbed.restart_client(CALLEE);
        testbed.advance_millis(2000);
        testbed.find_listeners(CALLEE)
    });
    assert_eq!(results, [[CALLER]; 2]);
}

#[test]
fn an_idle_headset_does_not_end_the_call_that_its_user_continues_on_another() {
    let mut testbed = start_answered_call();
    let second = testbed.clients.len();
    testbed.add_second_headset(CALLEE);
    testbed.advance_millis(2000);
    testbed.clients[second].engine.answer_call(testbed.now).unwrap();
    for _ in 0..2 {
        testbed.advance_millis(20_000);
        assert_eq!(testbed.find_listeners(second), [CALLER]);
    }
    assert_eq!(testbed.clients[CALLEE].find_cue_times(Cue::CallEnded).len(), 1);
    assert_eq!(testbed.find_listeners(CALLEE), [DRIVER]);
    testbed.advance_millis(31_000);
    assert_eq!(count_calls(&testbed), 0);
}
