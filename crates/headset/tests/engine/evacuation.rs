//! Evacuations, with real relays: who sounds one, its voice, its roll call and its stored message.

use std::collections::BTreeMap;

use quayvox_audio::{Encoder, EncoderConfig};
use quayvox_headset::{AccessPoint, DeviceFaults, EvacuationError, Event, Position};
use quayvox_protocol::access::HeadsetMessage;
use quayvox_protocol::distribution::{ControlToRelay, RelayToControl};
use quayvox_protocol::evacuation::*;
use quayvox_protocol::signing::{Keyring, Signer, SimulatedKeyring};
use quayvox_routing::operation::UpdateUser;
use quayvox_routing::{ChannelId, HeadsetId, NodeId, Operation, SiteId};

use crate::testbed::*;

const NORTH: SiteId = SiteId(0);
const SOUTH: SiteId = SiteId(1);
/// At `NORTH`.
const WORKERS: [usize; 2] = [0, 1];
/// At `SOUTH`, for all sites, and in no channel.
const DISPATCHER: usize = 2;
/// At `SOUTH`.
const OUTSIDER: usize = 3;

fn start_testbed() -> Testbed {
    let mut testbed = Testbed::start(4);
    testbed.apply_change([
        Operation::leave_channel("user-2", "crew"),
        UpdateUser { user: "user-2".into(), dispatcher: Some(true), ..Default::default() }.into(),
    ]);
    for index in [DISPATCHER, OUTSIDER] {
        testbed.clients[index].site = SOUTH;
        testbed.restart_client(index);
    }
    testbed.advance_millis(2000);
    testbed.clear_events();
    testbed
}

fn start_evacuation(testbed: &mut Testbed, site: SiteId) {
    testbed.clients[DISPATCHER].engine.start_evacuation(testbed.now, site, false).unwrap();
    testbed.advance_millis(1000);
}

fn end_evacuation(testbed: &mut Testbed, site: SiteId) {
    testbed.clients[DISPATCHER].engine.end_evacuation(testbed.now, site).unwrap();
    testbed.advance_millis(1000);
}

fn list_evacuating(testbed: &Testbed) -> Vec<usize> {
    (0..testbed.clients.len())
        .filter(|index| testbed.clients[*index].engine.is_evacuating())
        .collect()
}

fn count_starts(testbed: &Testbed, index: usize) -> usize {
    testbed.clients[index].count_events(|event| matches!(event, Event::EvacuationStarted { .. }))
}

fn measure_peak(testbed: &mut Testbed, index: usize, duration_millis: u64) -> f32 {
    testbed.clients[index].output_peak = 0.0;
    testbed.advance_millis(duration_millis);
    testbed.clients[index].output_peak
}

fn sign_start(keyring: &dyn Keyring) -> Evacuation {
    let (id, order) =
        (EvacuationId { site: NORTH.0, nonce: 7 }, EvacuationOrder::new("admin", None, 1));
    Evacuation::sign_start(id, false, 1, order, keyring)
}

/// Merges what the control node has received, by client index.
fn collect_roll_call(testbed: &Testbed) -> BTreeMap<usize, RollCallEntry> {
    let mut entries = BTreeMap::<usize, RollCallEntry>::new();
    for message in &testbed.evacuation_messages {
        let RelayToControl::RollCall(roll_call) = message else { continue };
        for entry in &roll_call.entries {
            entries.entry(entry.user as usize - 1).or_insert(entry.clone()).merge_entry(entry);
        }
    }
    entries
}

fn list_progress(testbed: &Testbed) -> Vec<(usize, RollCallProgress)> {
    collect_roll_call(testbed).into_iter().map(|(index, entry)| (index, entry.progress())).collect()
}

#[test]
fn muted_calling_vacant_and_visiting_devices_sound_it_and_hear_the_dispatcher_without_control() {
    let mut testbed = start_testbed();
    let vacant = testbed.add_pooled_device("rack-1");
    testbed.apply_change([Operation::mute_user("user-0")]);
    testbed.clients[1].engine.call_user(testbed.now, "user-3").unwrap();
    testbed.submit_change([quayvox_routing::operation::AddHeadset {
        user: "user-3".into(),
        headset: 2,
    }
    .into()]);
    let mut visitor = testbed.create_client(OUTSIDER, HeadsetId(2), SOUTH);
    visitor.site = NORTH;
    testbed.clients.push(visitor);
    testbed.advance_millis(5000);
    testbed.is_control_up = false;
    start_evacuation(&mut testbed, NORTH);
    let expected = [0, 1, vacant, vacant + 1];
    assert_eq!(list_evacuating(&testbed), expected);
    assert!(measure_peak(&mut testbed, vacant, 3000) > 0.2);
    assert_eq!(measure_peak(&mut testbed, DISPATCHER, 100), 0.0);

    testbed.clients[DISPATCHER].engine.address_evacuation(testbed.now, NORTH).unwrap();
    assert_eq!(testbed.find_listeners(DISPATCHER), expected);
    let (stamp, _) = testbed.clients[vacant].iter_played().next().unwrap();
    assert_eq!(stamp.route.channel, ChannelId::from_evacuated_site(NORTH));

    end_evacuation(&mut testbed, NORTH);
    assert!(list_evacuating(&testbed).is_empty());
    assert!(measure_peak(&mut testbed, vacant, 2000) > 0.2, "the all-clear sounds");
    assert_eq!(measure_peak(&mut testbed, vacant, 5000), 0.0);
    assert!(testbed.find_listeners(DISPATCHER).is_empty());
    assert!(expected.iter().all(|index| count_starts(&testbed, *index) == 1));
}

#[test]
fn devices_on_another_sites_relays_sound_it_and_hear_the_dispatcher() {
    let mut testbed = start_testbed();
    [0, 1].into_iter().for_each(|index| testbed.kill_relay(index));
    testbed.advance_millis(3000);
    start_evacuation(&mut testbed, NORTH);
    assert_eq!(list_evacuating(&testbed), WORKERS);
    testbed.clients[DISPATCHER].engine.address_evacuation(testbed.now, NORTH).unwrap();
    assert_eq!(testbed.find_listeners(DISPATCHER), WORKERS);
    end_evacuation(&mut testbed, NORTH);
    start_evacuation(&mut testbed, SOUTH);
    assert_eq!(list_evacuating(&testbed), [DISPATCHER, OUTSIDER]);
}

#[test]
fn a_cut_off_site_evacuates_itself_and_reports_it_after_the_partition() {
    let mut testbed = start_testbed();
    testbed.is_partitioned = true;
    testbed.advance_millis(5000);
    start_evacuation(&mut testbed, SOUTH);
    assert_eq!(list_evacuating(&testbed), [DISPATCHER, OUTSIDER]);
    testbed.clients[OUTSIDER].engine.confirm_evacuation(testbed.now).unwrap();
    testbed.advance_millis(3000);
    end_evacuation(&mut testbed, SOUTH);
    for index in [2, 3] {
        testbed.kill_relay(index);
        testbed.start_relay_on_disk(index, testbed.relay_disks[index].clone());
    }
    assert_eq!(testbed.evacuation_messages, []);
    testbed.is_partitioned = false;
    testbed.advance_millis(8000);
    use RollCallProgress::*;
    assert_eq!(list_progress(&testbed), [(DISPATCHER, Played), (OUTSIDER, Confirmed)]);
    let end = testbed.evacuation_messages.iter().find_map(|message| match message {
        RelayToControl::Evacuations(batch) => batch.evacuations[0].end.as_ref(),
        _ => None,
    });
    assert_eq!(end.unwrap().name, "user-2");
    assert_eq!(WORKERS.map(|index| count_starts(&testbed, index)), [0, 0]);
}

#[test]
fn it_survives_on_the_relays_disks_and_on_a_devices_own() {
    let mut testbed = start_testbed();
    start_evacuation(&mut testbed, NORTH);
    testbed.clients[0].engine.confirm_evacuation(testbed.now).unwrap();
    testbed.advance_millis(100);
    (0..4).for_each(|index| testbed.kill_relay(index));
    testbed.restart_client(0);
    testbed.advance_millis(3000);
    assert!(testbed.clients[0].engine.get_status(testbed.now).evacuation.unwrap().is_confirmed);

    // Only a relay's disk has it.
    (0..4).for_each(|index| testbed.set_link_state(index, LinkState::Down));
    testbed.clients[1].stored_state = Default::default();
    testbed.restart_client(1);
    testbed.start_relay_on_disk(0, testbed.relay_disks[0].clone());
    testbed.advance_millis(8000);
    assert!(testbed.clients[1].engine.is_evacuating());

    // Only a device has it.
    testbed.kill_relay(0);
    testbed.close_control_connections();
    testbed.clients[1].stored_state = Default::default();
    [0, 1].into_iter().for_each(|index| testbed.restart_client(index));
    (0..4).for_each(|index| testbed.start_relay(index));
    testbed.advance_millis(8000);
    assert!(testbed.clients[1].engine.is_evacuating());
}

#[test]
fn a_device_that_was_off_at_the_all_clear_stays_silent() {
    let mut testbed = start_testbed();
    start_evacuation(&mut testbed, NORTH);
    testbed.set_link_state(0, LinkState::Down);
    end_evacuation(&mut testbed, NORTH);
    assert_eq!(list_evacuating(&testbed), [0]);
    testbed.restart_client(0);
    assert_eq!(measure_peak(&mut testbed, 0, 6000), 0.0);
    assert_eq!(count_starts(&testbed, 0), 0);
}

#[test]
fn a_relay_that_missed_the_all_clear_learns_it_from_a_device() {
    let mut testbed = start_testbed();
    start_evacuation(&mut testbed, NORTH);
    let old_disk = testbed.relay_disks[0].clone();
    end_evacuation(&mut testbed, NORTH);
    (0..4).for_each(|index| testbed.kill_relay(index));
    testbed.start_relay_on_disk(0, old_disk);
    testbed.advance_millis(8000);
    testbed.clients[1].stored_state = Default::default();
    testbed.restart_client(1);
    testbed.advance_millis(5000);
    assert!(testbed.clients[1].engine.is_link_up(testbed.now));
    assert_eq!(WORKERS.map(|index| count_starts(&testbed, index)), [1, 0]);
}

#[test]
fn a_forged_replayed_or_unauthorized_start_does_nothing() {
    let mut testbed = start_testbed();
    let authority = SimulatedKeyring::new(Signer::Authority);
    let valid = sign_start(&*authority);
    let forged = [
        sign_start(&*SimulatedKeyring::with_cluster_id(1, Signer::Authority)),
        sign_start(&*SimulatedKeyring::new(Signer::Relay(NodeId(99)))),
        Evacuation { is_drill: true, ..valid.clone() },
    ];
    testbed
        .inject_headset_message(0, HeadsetMessage::OfferEvacuations(forged.into_iter().collect()));
    let command = EvacuationCommand { id: valid.id, action: EvacuationAction::Start.into() };
    testbed.inject_headset_message(0, HeadsetMessage::EvacuationCommand(command));
    let (user, site) = ("user-2".into(), Some("site-1".into()));
    testbed.apply_change([UpdateUser { user, site, ..Default::default() }.into()]);
    testbed.inject_headset_message(DISPATCHER, HeadsetMessage::EvacuationCommand(command));
    for index in [0, DISPATCHER] {
        let result = testbed.clients[index].engine.start_evacuation(testbed.now, NORTH, false);
        assert_eq!(result, Err(EvacuationError::NotPermitted));
    }
    testbed.advance_millis(2000);
    assert_eq!((list_evacuating(&testbed), &testbed.evacuation_messages), (vec![], &vec![]));

    let start = Evacuations::from_iter([valid.clone()]);
    testbed.inject_control_message(3, ControlToRelay::Evacuations(start.clone()));
    let command = EvacuationCommand { action: EvacuationAction::End.into(), ..command };
    testbed.advance_millis(1000);
    testbed.inject_headset_message(0, HeadsetMessage::EvacuationCommand(command));
    let forged_end = Evacuation { end: Some(valid.start.clone()), ..valid.clone() };
    testbed.inject_headset_message(
        0,
        HeadsetMessage::OfferEvacuations([forged_end].into_iter().collect()),
    );
    testbed.advance_millis(1000);
    assert_eq!(list_evacuating(&testbed), WORKERS);

    let end = valid.sign_end(EvacuationOrder::new("admin", None, 2), &*authority);
    testbed.inject_control_message(3, ControlToRelay::Evacuations([end].into_iter().collect()));
    testbed.advance_millis(1000);
    testbed.inject_headset_message(0, HeadsetMessage::OfferEvacuations(start.clone()));
    testbed.inject_control_message(0, ControlToRelay::Evacuations(start));
    testbed.clients[1].stored_state = Default::default();
    testbed.restart_client(1);
    testbed.advance_millis(2000);
    assert_eq!((list_evacuating(&testbed), count_starts(&testbed, 1)), (vec![], 0));
}

#[test]
fn a_start_by_a_retired_ca_reaches_empty_relays_and_its_all_clear_reaches_devices() {
    let mut testbed = start_testbed();
    let start = sign_start(&*SimulatedKeyring::with_cluster_id(1, Signer::Authority));
    let authority = SimulatedKeyring::new(Signer::Authority);
    let end = start.sign_end(EvacuationOrder::new("admin", None, 2), &*authority);
    testbed.inject_control_message(3, ControlToRelay::Evacuations([start].into_iter().collect()));
    testbed.advance_millis(1000);
    assert_eq!(list_evacuating(&testbed), WORKERS);

    // The relays refuse the devices' offers, and learn only the end.
    (0..4).for_each(|index| testbed.kill_relay(index));
    (0..4).for_each(|index| testbed.start_relay(index));
    testbed.advance_millis(8000);
    assert_eq!(list_evacuating(&testbed), WORKERS);
    testbed.inject_control_message(3, ControlToRelay::Evacuations([end].into_iter().collect()));
    testbed.advance_millis(1000);
    assert_eq!(list_evacuating(&testbed), [0; 0]);
}

#[test]
fn a_real_evacuation_replaces_a_confirmed_drill_and_one_all_clear_ends_both() {
    let mut testbed = start_testbed();
    let get_flags = |testbed: &Testbed| {
        let status = testbed.clients[0].engine.get_status(testbed.now).evacuation;
        status.map(|status| (status.is_drill, status.is_confirmed))
    };
    testbed.clients[DISPATCHER].engine.start_evacuation(testbed.now, NORTH, true).unwrap();
    testbed.advance_millis(1000);
    testbed.clients[0].engine.confirm_evacuation(testbed.now).unwrap();
    assert_eq!(get_flags(&testbed), Some((true, true)));
    start_evacuation(&mut testbed, NORTH);
    start_evacuation(&mut testbed, NORTH);
    assert_eq!((get_flags(&testbed), count_starts(&testbed, 0)), (Some((false, false)), 2));
    let result = testbed.clients[DISPATCHER].engine.start_evacuation(testbed.now, NORTH, true);
    assert_eq!(result, Err(EvacuationError::AlreadyActive));
    end_evacuation(&mut testbed, NORTH);
    assert_eq!((get_flags(&testbed), count_starts(&testbed, 0)), (None, 2));
}

#[test]
fn a_dispatcher_is_told_when_no_relay_answers() {
    let mut testbed = start_testbed();
    testbed.set_link_state(DISPATCHER, LinkState::Down);
    start_evacuation(&mut testbed, NORTH);
    testbed.advance_millis(4500);
    let is_refusal = |event: &Event| matches!(event, Event::EvacuationRefused { .. });
    assert_eq!(testbed.clients[DISPATCHER].count_events(is_refusal), 1);
}

#[test]
fn the_roll_call_has_each_state_and_the_last_sighting_of_a_lost_device() {
    let mut testbed = Testbed::start(6);
    let (confirming, deaf, lost, off_shift, playing) = (0, 1, 3, 4, 5);
    testbed.apply_change([UpdateUser {
        user: "user-2".into(),
        dispatcher: Some(true),
        ..Default::default()
    }
    .into()]);
    testbed.clients[lost].engine.set_access_point(Some(AccessPoint { bssid: 9, signal_dbm: None }));
    testbed.clients[off_shift].engine.start_power_off(testbed.now);
    testbed.advance_millis(12_000);
    [lost, off_shift].into_iter().for_each(|index| testbed.set_link_state(index, LinkState::Down));
    let lost_at_ms = testbed.now.as_micros() as i64 / 1000;
    testbed.advance_millis(30_000);
    let faults = DeviceFaults { is_earpiece_lost: true, ..Default::default() };
    testbed.clients[deaf].engine.set_device_faults(testbed.now, faults);
    let position = Position::from_degrees(51.9, 4.1, None).unwrap();
    testbed.clients[playing].engine.set_position(testbed.now, position);
    start_evacuation(&mut testbed, NORTH);
    // The confirmation goes to a relay that has crashed unnoticed.
    testbed.paused_relay = Some(testbed.get_primary_index(confirming));
    testbed.clients[confirming].engine.confirm_evacuation(testbed.now).unwrap();
    testbed.advance_millis(5000);
    use RollCallProgress::*;
    let expected = [
        (confirming, Confirmed),
        (deaf, Reached),
        (DISPATCHER, Played),
        (lost, Unreached),
        (playing, Played),
    ];
    assert_eq!(list_progress(&testbed), expected);
    let entries = collect_roll_call(&testbed);
    assert_eq!((entries[&lost].bssid, entries[&playing].position), (Some(9), Some(position)));
    assert!((entries[&lost].seen_at_ms - lost_at_ms).abs() < 3000);
}

#[test]
fn a_confirmation_from_a_relay_outage_is_reported_although_the_all_clear_follows_the_reconnection()
{
    let mut testbed = start_testbed();
    start_evacuation(&mut testbed, NORTH);
    (0..4).for_each(|index| testbed.kill_relay(index));
    testbed.advance_millis(3000);
    testbed.clients[0].engine.confirm_evacuation(testbed.now).unwrap();
    testbed.start_relay_on_disk(0, testbed.relay_disks[0].clone());
    let deadline = testbed.now + std::time::Duration::from_secs(20);
    while ![0, DISPATCHER]
        .iter()
        .all(|index| testbed.clients[*index].engine.is_link_up(testbed.now))
    {
        assert!(testbed.now < deadline, "the link did not return");
        testbed.advance_millis(10);
    }
    assert_ne!(collect_roll_call(&testbed)[&0].progress(), RollCallProgress::Confirmed);
    end_evacuation(&mut testbed, NORTH);
    assert!(!testbed.clients[0].engine.is_evacuating());
    assert_eq!(collect_roll_call(&testbed)[&0].progress(), RollCallProgress::Confirmed);
}

#[test]
fn each_holder_of_a_pooled_device_confirms_in_person() {
    let mut testbed = start_testbed();
    ["anna", "ben"].into_iter().for_each(|name| testbed.add_badge_user(name, "crew"));
    let device = testbed.add_pooled_device("rack-1");
    testbed.clients[device].engine.sign_in(testbed.now, "badge-of-anna").unwrap();
    start_evacuation(&mut testbed, NORTH);
    testbed.clients[device].engine.confirm_evacuation(testbed.now).unwrap();
    testbed.clients[device].engine.sign_in(testbed.now, "badge-of-ben").unwrap();
    testbed.advance_millis(4000);
    let entries = collect_roll_call(&testbed);
    assert_eq!(
        [4, 5].map(|index| entries[&index].progress()),
        [RollCallProgress::Confirmed, RollCallProgress::Played]
    );
    assert_eq!(count_starts(&testbed, device), 1);
}

#[test]
fn declining_a_call_keeps_the_dispatchers_button_on_the_evacuation() {
    let mut testbed = start_testbed();
    start_evacuation(&mut testbed, NORTH);
    testbed.clients[DISPATCHER].engine.address_evacuation(testbed.now, NORTH).unwrap();
    testbed.clients[OUTSIDER].engine.call_user(testbed.now, "user-2").unwrap();
    testbed.advance_millis(1000);
    testbed.clients[DISPATCHER].engine.hang_up(testbed.now);
    assert_eq!(testbed.find_listeners(DISPATCHER), WORKERS);
    testbed.clients[DISPATCHER].engine.leave_emergency();
    assert!(testbed.find_listeners(DISPATCHER).is_empty());
}

#[test]
fn a_muted_dispatcher_is_not_heard() {
    let mut testbed = start_testbed();
    start_evacuation(&mut testbed, NORTH);
    testbed.clients[DISPATCHER].engine.address_evacuation(testbed.now, NORTH).unwrap();
    testbed.press_talk(DISPATCHER);
    testbed.advance_millis(300);
    testbed.clients[DISPATCHER].receives_messages = false;
    testbed.apply_change([Operation::mute_user("user-2")]);
    assert!(testbed.clients[0].iter_played().count() > 0);
    testbed.clear_events();
    testbed.advance_millis(500);
    assert!(testbed.clients[DISPATCHER].iter_captured().count() > 20);
    assert_eq!(testbed.clients[0].iter_played().count(), 0);
}

#[test]
fn a_lifts_speech_stays_above_the_tone_and_the_dispatchers_voice() {
    let mut testbed = start_testbed();
    testbed.apply_change(
        ["user-0", "user-1"].map(|user| Operation::join_channel(user, "crane", false)),
    );
    testbed.clients[TALKER].engine.select_channel(CRANE).unwrap();
    testbed.clients[DISPATCHER].harmonic = 5;
    start_evacuation(&mut testbed, NORTH);
    testbed.clients[DISPATCHER].engine.address_evacuation(testbed.now, NORTH).unwrap();
    for is_addressed in [false, true] {
        testbed.press_talk(TALKER);
        if is_addressed {
            testbed.press_talk(DISPATCHER);
        }
        testbed.advance_millis(200);
        let (mut lift_power, mut total_power) = (0.0, 0.0);
        for _ in 0..600 {
            testbed.advance_millis(5);
            let listener = &testbed.clients[LISTENER];
            lift_power += listener.measure_harmonic(1).powi(2) / 2.0;
            total_power += quayvox_audio::measure_rms(&listener.output).powi(2);
        }
        assert!(
            lift_power / 600.0 > 0.015 && lift_power > 0.7 * total_power,
            "{lift_power} of {total_power}"
        );
        testbed.finish_burst(0);
    }
}

#[test]
fn the_tone_is_lowered_while_the_wearer_holds_the_button_but_not_for_an_open_microphone() {
    let mut testbed = start_testbed();
    start_evacuation(&mut testbed, NORTH);
    testbed.press_talk(TALKER);
    testbed.advance_millis(100);
    assert!((0.02..0.05).contains(&measure_peak(&mut testbed, TALKER, 3000)));
    testbed.set_talk_mode(TALKER, quayvox_headset::TalkMode::OpenMicrophone);
    assert!(measure_peak(&mut testbed, TALKER, 3000) > 0.3);
}

/// Returns 2 s of a tone of 2 kHz, which is above each sweep.
fn encode_message(version: u64) -> EvacuationMessage {
    let mut encoder = Encoder::new(EncoderConfig::default()).unwrap();
    let samples =
        std::array::from_fn(|index| 0.2 * (std::f32::consts::TAU * index as f32 / 24.0).sin());
    let frames =
        (0..100).map(|_| encoder.encode_frame(&samples).unwrap().as_bytes().to_vec().into());
    EvacuationMessage { site: NORTH.0, version, frames: frames.collect() }
}

/// Returns how often the message starts within `duration_millis`.
fn count_repetitions(testbed: &mut Testbed, index: usize, duration_millis: u64) -> usize {
    let levels = Vec::from_iter((0..duration_millis / 200).map(|_| {
        testbed.advance_millis(200);
        testbed.clients[index].measure_harmonic(5) > 0.2
    }));
    levels.windows(2).filter(|pair| *pair == [false, true]).count()
}

#[test]
fn the_stored_message_is_fetched_beforehand_and_repeats_with_no_link() {
    let mut testbed = start_testbed();
    for index in 0..4 {
        testbed.inject_control_message(index, ControlToRelay::EvacuationMessage(encode_message(5)));
    }
    testbed.advance_millis(3000);
    assert_eq!(testbed.clients[OUTSIDER].engine.get_evacuation_message_version(), None);
    let stored = testbed.clients[0].engine.poll_message_write().unwrap();
    for index in [0, 1] {
        testbed.kill_relay(index);
        testbed.start_relay_on_disk(index, testbed.relay_disks[index].clone());
    }
    WORKERS.into_iter().for_each(|index| testbed.restart_client(index));
    testbed.clients[0].engine.restore_evacuation_message(&stored);
    testbed.advance_millis(6000);
    let has_fetched =
        WORKERS.map(|index| testbed.clients[index].engine.poll_message_write().is_some());
    assert_eq!(has_fetched, [false, true]);

    start_evacuation(&mut testbed, NORTH);
    testbed.set_link_state(0, LinkState::Down);
    assert_eq!(count_repetitions(&mut testbed, 0, 13_000), 3);
    testbed.clients[0].engine.confirm_evacuation(testbed.now).unwrap();
    assert_eq!(count_repetitions(&mut testbed, 0, 24_000), 2);

    for index in [0, 1] {
        let removal = EvacuationMessage { frames: Vec::new(), ..encode_message(6) };
        testbed.inject_control_message(index, ControlToRelay::EvacuationMessage(removal));
    }
    testbed.advance_millis(6000);
    assert_eq!(count_repetitions(&mut testbed, 1, 10_000), 0);
    assert!(measure_peak(&mut testbed, 1, 3000) > 0.2);
}

#[test]
fn a_device_that_moves_takes_the_evacuation_and_the_message_of_each_site() {
    let mut testbed = start_testbed();
    for index in 0..4 {
        let message = EvacuationMessage { site: index as u32 / 2, ..encode_message(5) };
        testbed.inject_control_message(index, ControlToRelay::EvacuationMessage(message));
    }
    start_evacuation(&mut testbed, SOUTH);
    for site in [SOUTH, NORTH, SOUTH] {
        testbed.clients[0].site = site;
        let is_located =
            |testbed: &Testbed| testbed.clients[0].engine.get_status(testbed.now).site == site;
        let duration_s = (1..=120).find(|_| {
            testbed.advance_millis(1000);
            is_located(&testbed)
        });
        assert!(duration_s.is_some());
        testbed.advance_millis(5000);
        let engine = &testbed.clients[0].engine;
        assert_eq!(engine.get_evacuation_message_version(), Some((site, 5)));
        assert_eq!(engine.is_evacuating(), site == SOUTH);
    }
    // It was enrolled at `NORTH`, and now restarts with no relay in reach.
    testbed.clients[0].site = NORTH;
    testbed.restart_client(0);
    testbed.set_link_state(0, LinkState::Down);
    testbed.advance_millis(3000);
    assert!(testbed.clients[0].engine.is_evacuating());
}
