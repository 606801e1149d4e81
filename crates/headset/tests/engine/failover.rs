//! Relay failures, draining, fallback to another site, and site discovery.

use std::time::Duration;

use quayvox_headset::{CongestionLevel, Cue, Event, Headset, HeadsetConfig};
use quayvox_protocol::datagram::{LineProbe, LinkIndex};
use quayvox_protocol::machine::{DatagramEndpoint, MAX_DATAGRAM_SIZE, MessageEndpoint, Timed};
use quayvox_routing::operation::UpdateNode;
use quayvox_routing::{HeadsetId, SiteId, UserId};

use crate::testbed::*;

#[test]
fn a_relay_crash_loses_no_frame_and_the_headset_returns_after_the_restart() {
    let mut testbed = Testbed::start(2);
    let primary = testbed.get_primary_index(LISTENER);
    testbed.press_talk(TALKER);
    testbed.advance_millis(1000);
    testbed.kill_relay(primary);
    testbed.advance_millis(500);
    assert_ne!(testbed.get_primary_index(LISTENER), primary);
    testbed.start_relay(primary);
    testbed.finish_burst(45_000);
    assert_eq!(testbed.get_primary_index(LISTENER), primary);
    assert_eq!(testbed.count_missed_frames(ON_SITE_DEADLINE), 0);
    assert_eq!(testbed.clients[LISTENER].count_events(|event| matches!(event, Event::Cue(_))), 0);
}

#[test]
fn a_dead_relay_is_replaced_before_the_next_one_fails() {
    let mut testbed = Testbed::start_with_relays(2, 4);
    testbed.press_talk(TALKER);
    for _ in 0..3 {
        testbed.advance_millis(2000);
        testbed.kill_relay(testbed.get_primary_index(LISTENER));
    }
    testbed.finish_burst(2000);
    assert_eq!(testbed.count_missed_frames(ON_SITE_DEADLINE), 0);
}

#[test]
fn a_draining_relay_is_left_with_no_lost_frame() {
    let mut testbed = Testbed::start_with_relays(2, 3);
    let primary = testbed.get_primary_index(LISTENER);
    testbed.press_talk(TALKER);
    testbed.advance_millis(500);
    testbed.relays[primary].as_mut().unwrap().start_drain(testbed.now);
    testbed.finish_burst(3000);
    assert_ne!(testbed.get_primary_index(LISTENER), primary);
    assert!(testbed.clients[LISTENER].engine.is_ready());
    assert_eq!(testbed.count_missed_frames(ON_SITE_DEADLINE), 0);
}

#[test]
fn a_draining_relay_is_not_dialled_again_at_once() {
    let mut testbed = Testbed::start(2);
    testbed.relays[0].as_mut().unwrap().start_drain(testbed.now);
    testbed.advance_millis(1400);
    for client in &testbed.clients {
        assert_eq!(client.count_events(|event| matches!(event, Event::AttachRefused { .. })), 0);
    }
}

#[test]
fn audio_resumes_within_300_ms_of_a_lone_relays_return_from_any_outage() {
    for outage_millis in (2800..4400).step_by(100) {
        let mut testbed = Testbed::start_with_relays(2, 1);
        testbed.is_partitioned = true;
        testbed.press_talk(TALKER);
        testbed.advance_millis(1000);
        testbed.kill_relay(0);
        testbed.advance_millis(outage_millis);
        testbed.start_relay(0);
        testbed.finish_burst(2000);
        let gap_millis = 20 * testbed.count_missed_frames(ON_SITE_DEADLINE) as u64;
        assert!(gap_millis <= outage_millis + 300, "{gap_millis} ms after {outage_millis} ms");
    }
}

#[test]
fn a_link_outage_causes_no_failover() {
    for offset_millis in (0..100).map(|index| index * 7) {
        let mut testbed = Testbed::start(2);
        testbed.use_reference_links();
        testbed.clients[TALKER].amplitude = 0.0;
        testbed.press_talk(TALKER);
        testbed.advance_millis(offset_millis);
        for outage_millis in [80, 250, 400, 700, 1500, 5000] {
            testbed.set_link_state(LISTENER, LinkState::Down);
            testbed.advance_millis(outage_millis);
            testbed.set_link_state(LISTENER, LinkState::Up);
            testbed.advance_millis(2000);
        }
        let is_failover =
            |event: &Event| matches!(event, Event::PrimaryChanged { previous: Some(_), .. });
        assert_eq!(testbed.clients[LISTENER].count_events(is_failover), 0, "at {offset_millis} ms");
    }
}

#[test]
fn falls_back_to_another_site_within_1_s_and_returns() {
    for relays_per_site in [1, 2] {
        let mut testbed = Testbed::start_with_relays(2, relays_per_site);
        testbed.press_talk(TALKER);
        testbed.advance_millis(1000);
        (0..relays_per_site).for_each(|index| testbed.kill_relay(index));
        testbed.finish_burst(4000);
        let missed_count = testbed.count_missed_frames(Duration::from_millis(150));
        assert!(missed_count <= 50, "missed {missed_count} frames");
        assert_eq!(testbed.clients[LISTENER].find_cue_times(Cue::SiteFallback).len(), 1);

        testbed.start_relay(0);
        testbed.advance_millis(5000);
        testbed.clear_events();
        testbed.send_burst(1000);
        assert_eq!(testbed.count_missed_frames(ON_SITE_DEADLINE), 0);
    }
}

#[test]
fn a_new_headset_falls_back_only_if_its_site_lacks_the_enrolment_for_1500_ms() {
    for (lag_millis, expected_cues) in [(600, vec![]), (2500, vec![Cue::SiteFallback])] {
        let mut testbed = Testbed::start_with_relays(1, 1);
        testbed.lagging_relay = Some(0);
        testbed.start_second_headset(0);
        testbed.advance_millis(lag_millis);
        testbed.lagging_relay = None;
        testbed.advance_millis(5000);
        let client = &testbed.clients[1];
        assert!(client.count_events(|event| matches!(event, Event::AttachRefused { .. })) > 0);
        let cues = Cue::ALL.into_iter().filter(|cue| !client.find_cue_times(*cue).is_empty());
        assert_eq!(cues.collect::<Vec<_>>(), expected_cues);
        assert!(client.engine.is_ready() && !client.engine.get_status(testbed.now).is_fallback);
    }
}

#[test]
fn a_headset_carried_to_another_site_finds_its_relays() {
    let mut testbed = Testbed::start(2);
    testbed.restart_client(LISTENER);
    testbed.clients.iter_mut().for_each(|client| client.site = SiteId(1));
    testbed.advance_millis(60_000);
    for client in &testbed.clients {
        let status = client.engine.get_status(testbed.now);
        assert_eq!((status.site, status.is_fallback), (SiteId(1), false));
    }
    testbed.send_burst(1000);
    assert_eq!(testbed.count_missed_frames(ON_SITE_DEADLINE), 0);
}

#[test]
fn a_headset_that_left_its_home_site_returns_once_that_site_is_near() {
    let mut testbed = Testbed::start(2);
    testbed.clients.iter_mut().for_each(|client| client.site = SiteId(1));
    for (wan_delay_millis, expected_site) in [(15, SiteId(1)), (1, SiteId(0))] {
        testbed.wan_delay = Duration::from_millis(wan_delay_millis);
        testbed.advance_millis(60_000);
        for client in &testbed.clients {
            let status = client.engine.get_status(testbed.now);
            assert_eq!((status.site, status.is_fallback), (expected_site, false));
        }
    }
    testbed.send_burst(1000);
    assert_eq!(testbed.count_missed_frames(ON_SITE_DEADLINE), 0);
}

#[test]
fn slow_wifi_at_attachment_does_not_make_a_remote_site_seem_nearer() {
    for slow_millis in (300..1000).step_by(20) {
        let mut testbed = Testbed::start(1);
        testbed.restart_client(0);
        testbed.clients[0].profile = create_clean_link(150.0);
        testbed.advance_millis(slow_millis);
        testbed.paused_relay = testbed.clients[0]
            .engine
            .get_status(testbed.now)
            .primary
            .map(|_| testbed.get_primary_index(0));
        testbed.clients[0].profile = create_clean_link(2.0);
        testbed.advance_millis(3000);
        let is_remote = |event: &Event| {
            matches!(event, Event::SiteChanged { site: SiteId(1), is_fallback: false })
        };
        assert_eq!(testbed.clients[0].count_events(is_remote), 0, "after {slow_millis} ms");
    }
}

#[test]
fn audio_resumes_within_700_ms_after_all_relays_of_a_site_restart() {
    for relay_count in [1, 2] {
        let mut testbed = Testbed::start_with_relays(2, relay_count);
        testbed.press_talk(TALKER);
        testbed.advance_millis(1000);
        for index in 0..relay_count {
            testbed.kill_relay(index);
            testbed.start_relay(index);
        }
        testbed.finish_burst(3000);
        let missed_count = testbed.count_missed_frames(ON_SITE_DEADLINE);
        assert!(missed_count <= 35, "missed {missed_count} frames with {relay_count} relays");
    }
}

#[test]
fn a_session_with_a_lone_relay_survives_on_a_slow_lossy_link() {
    let mut testbed = Testbed::start_with_relays(1, 1);
    testbed.is_partitioned = true;
    testbed.clients[0].profile = create_lossy_link(5.0, 80.0, 80.0);
    testbed.advance_millis(10_000);
    for _ in 0..600 {
        testbed.advance_millis(100);
        assert!(testbed.clients[0].engine.is_ready());
    }
}

#[test]
fn a_link_outage_replaces_no_session() {
    let mut testbed = Testbed::start(1);
    for outage_millis in (700..1000).step_by(13) {
        testbed.set_link_state(0, LinkState::Down);
        testbed.advance_millis(outage_millis);
        testbed.set_link_state(0, LinkState::Up);
        for _ in 0..100 {
            testbed.advance_millis(10);
            assert!(testbed.clients[0].engine.is_ready(), "after {outage_millis} ms");
        }
    }
}

#[test]
fn a_starting_headset_finds_the_only_running_relay_at_another_site() {
    for running_index in 2..4 {
        let mut testbed = Testbed::start(1);
        (0..4).filter(|index| *index != running_index).for_each(|index| testbed.kill_relay(index));
        testbed.restart_client(0);
        testbed.advance_millis(6000);
        assert_eq!(testbed.get_primary_index(0), running_index);
    }
}

#[test]
fn a_crash_at_any_phase_loses_no_frame_on_a_lossless_link() {
    for (delay_ms, relay_index) in [(0.1, 0), (0.1, 1), (2.0, 0), (2.0, 1)] {
        for offset_millis in (0..20).step_by(4) {
            let mut testbed = Testbed::start(2);
            testbed
                .clients
                .iter_mut()
                .for_each(|client| client.profile = create_clean_link(delay_ms));
            testbed.press_talk(TALKER);
            // By then, the talker sends a single copy.
            testbed.advance_millis(15_000 + offset_millis);
            testbed.kill_relay(relay_index);
            testbed.finish_burst(2000);
            let missed_count = testbed.count_missed_frames(ON_SITE_DEADLINE);
            assert_eq!(
                missed_count, 0,
                "{delay_ms} ms, relay {relay_index}, at {offset_millis} ms"
            );
        }
    }
}

/// Returns how long the listener missed the talker, in a burst during which `inject_fault` runs.
fn measure_silence_millis(testbed: &mut Testbed, inject_fault: impl FnOnce(&mut Testbed)) -> usize {
    testbed.press_talk(TALKER);
    testbed.advance_millis(1000);
    inject_fault(testbed);
    testbed.finish_burst(4000);
    let played = testbed.clients[LISTENER].iter_played().map(|(_, played_at)| played_at);
    let times = Vec::from_iter(played.chain([testbed.now]));
    times.windows(2).map(|pair| (pair[1] - pair[0]).as_millis() as usize).max().unwrap()
}

#[test]
fn audio_resumes_within_1_s_through_the_only_running_relay() {
    for relays_per_site in [2, 3, 5] {
        for running_index in 0..2 * relays_per_site {
            let mut testbed = Testbed::start_with_relays(2, relays_per_site);
            testbed.advance_millis(3000);
            let silence_millis = measure_silence_millis(&mut testbed, |testbed| {
                let indices = (0..2 * relays_per_site).filter(|index| *index != running_index);
                indices.for_each(|index| testbed.kill_relay(index));
            });
            assert!(
                silence_millis <= 1000,
                "{silence_millis} ms with relay {running_index} of 2 x {relays_per_site}"
            );
        }
    }
}

#[test]
fn audio_resumes_within_1_s_when_the_relays_of_a_fallback_fail_too() {
    for running_index in 3..6 {
        let mut testbed = Testbed::start_with_relays(2, 3);
        (0..3).for_each(|index| testbed.kill_relay(index));
        testbed.advance_millis(11_000);
        let silence_millis = measure_silence_millis(&mut testbed, |testbed| {
            let indices = (3..6).filter(|index| *index != running_index);
            indices.for_each(|index| testbed.kill_relay(index));
        });
        assert!(silence_millis <= 1000, "{silence_millis} ms with relay {running_index}");
    }
}

#[test]
fn a_headset_finds_the_only_running_relay_within_1_s_of_a_long_outage() {
    for (outage_millis, running_index) in [8000, 20_000].into_iter().cycle().zip(0..6) {
        let mut testbed = Testbed::start_with_relays(1, 3);
        testbed.set_link_state(0, LinkState::Down);
        (0..6).filter(|index| *index != running_index).for_each(|index| testbed.kill_relay(index));
        testbed.advance_millis(outage_millis);
        testbed.set_link_state(0, LinkState::Up);
        testbed.advance_millis(1000);
        assert!(testbed.clients[0].engine.is_link_up(testbed.now), "relay {running_index}");
    }
}

#[test]
fn a_starting_headset_finds_the_only_running_relay_within_1_s() {
    for running_index in 0..6 {
        let mut testbed = Testbed::start_with_relays(1, 3);
        (0..6).filter(|index| *index != running_index).for_each(|index| testbed.kill_relay(index));
        testbed.restart_client(0);
        testbed.advance_millis(1000);
        assert!(testbed.clients[0].engine.is_link_up(testbed.now), "relay {running_index}");
    }
}

#[test]
fn a_headset_that_missed_an_undrain_finds_that_relay_within_1_s() {
    for running_index in [0, 3] {
        let mut testbed = Testbed::start(1);
        let set_draining = |draining| {
            UpdateNode {
                node: format!("Relay({running_index})"),
                draining: Some(draining),
                ..UpdateNode::default()
            }
            .into()
        };
        testbed.apply_change([set_draining(true)]);
        testbed.advance_millis(3000);
        testbed.set_link_state(0, LinkState::Down);
        testbed.apply_change([set_draining(false)]);
        (0..4).filter(|index| *index != running_index).for_each(|index| testbed.kill_relay(index));
        testbed.advance_millis(1700);
        testbed.set_link_state(0, LinkState::Up);
        testbed.advance_millis(1000);
        assert!(testbed.clients[0].engine.is_link_up(testbed.now), "relay {running_index}");
    }
}

#[test]
fn a_visitor_finds_a_site_with_one_dead_relay() {
    for dead_index in 2..4 {
        let mut testbed = Testbed::start(1);
        testbed.kill_relay(dead_index);
        testbed.clients[0].site = SiteId(1);
        testbed.advance_millis(60_000);
        let status = testbed.clients[0].engine.get_status(testbed.now);
        assert_eq!((status.site, status.is_fallback), (SiteId(1), false), "relay {dead_index}");
    }
}

#[test]
fn handshakes_use_only_the_link_on_which_a_relay_answers() {
    let testbed = Testbed::start(1);
    for working_link in LinkIndex::ALL {
        let topology = testbed.control.get_state().snapshot.topology.clone();
        let mut config = HeadsetConfig::new(UserId(1), HeadsetId(1), SiteId(0), topology);
        config.has_second_link = true;
        let mut engine = Headset::with_state(config, None, 1, testbed.now);
        let mut buffer = [0; MAX_DATAGRAM_SIZE];
        for elapsed_millis in (0..9000).step_by(10) {
            let now = testbed.now + Duration::from_millis(elapsed_millis);
            engine.handle_timeout(now);
            while let Some(transmit) = engine.poll_transmit(now, &mut buffer) {
                let datagram = &buffer[..transmit.length];
                if engine.select_links(now, datagram) == [working_link] {
                    let reply = LineProbe { is_reply: true, ..LineProbe::parse(datagram).unwrap() };
                    engine.handle_datagram(now, transmit.destination, &mut reply.encode());
                }
            }
            let links = engine.select_links(now, &[0xc0; 1200]);
            assert!(elapsed_millis < 500 || links == [working_link], "at {elapsed_millis} ms");
        }
    }
}

#[test]
fn a_link_that_stays_congested_regains_its_standby() {
    let mut testbed = Testbed::start(2);
    let get_status = |testbed: &Testbed| testbed.clients[TALKER].engine.get_status(testbed.now);
    let congest_link = |testbed: &mut Testbed, duration_s| {
        for (delay_ms, duration_millis) in [(0.2, 700), (60.0, 300)].repeat(duration_s) {
            testbed.clients[TALKER].profile = create_clean_link(delay_ms);
            testbed.advance_millis(duration_millis);
        }
        assert!(get_status(testbed).link.congestion >= CongestionLevel::Congested);
    };
    testbed.advance_millis(20_000);
    testbed.press_talk(LISTENER);
    congest_link(&mut testbed, 20);
    testbed.kill_relay(0);
    congest_link(&mut testbed, 5);
    assert_eq!(get_status(&testbed).standby, None);
    testbed.start_relay(0);
    congest_link(&mut testbed, 30);
    assert!(get_status(&testbed).standby.is_some());
}

#[test]
fn earlier_congestion_does_not_delay_a_fallback() {
    for (index, clean_delay_ms) in [(TALKER, 0.2), (TALKER, 2.0), (LISTENER, 0.2), (LISTENER, 2.0)]
    {
        let mut testbed = Testbed::start(2);
        let delay_link = |testbed: &mut Testbed, delay_ms, duration_millis| {
            testbed.clients[index].profile = create_clean_link(delay_ms);
            testbed.advance_millis(duration_millis);
        };
        delay_link(&mut testbed, clean_delay_ms, 20_000);
        let silence_millis = measure_silence_millis(&mut testbed, |testbed| {
            for (delay_ms, duration_millis) in
                [(100.0, 2000), (clean_delay_ms, 2000), (100.0, 4000), (clean_delay_ms, 300)]
            {
                delay_link(testbed, delay_ms, duration_millis);
            }
            let level = testbed.clients[index].engine.get_status(testbed.now).link.congestion;
            assert!(level >= CongestionLevel::Congested, "client {index} is {level:?}");
            testbed.clear_events();
            testbed.advance_millis(100);
            (0..2).for_each(|index| testbed.kill_relay(index));
        });
        assert!(silence_millis <= 1000, "{silence_millis} ms, client {index}, {clean_delay_ms} ms");
    }
}

#[test]
fn the_silence_of_failed_relays_does_not_delay_the_fallback_of_a_contended_link() {
    let silences_millis = Vec::from_iter((0..12).map(|index| {
        let mut testbed = Testbed::start(2);
        let delay_link = |testbed: &mut Testbed, delay_ms, duration_millis| {
            testbed.clients[TALKER].profile = create_lossy_link(2.0, delay_ms, delay_ms);
            testbed.advance_millis(duration_millis);
        };
        delay_link(&mut testbed, 0.2, 20_000);
        testbed.press_talk(LISTENER);
        measure_silence_millis(&mut testbed, |testbed| {
            delay_link(testbed, 0.2, 5000);
            delay_link(testbed, 8.0, 200);
            delay_link(testbed, 0.2, 3000 + 110 * index);
            // After one delayed datagram, a few lost pings count as a collapse.
            delay_link(testbed, 8.0, 20);
            let status = testbed.clients[TALKER].engine.get_status(testbed.now);
            assert_eq!(status.link.congestion, CongestionLevel::Contended);
            (0..2).for_each(|index| testbed.kill_relay(index));
        })
    }));
    assert!(
        silences_millis.iter().sum::<usize>() / silences_millis.len() <= 730,
        "{silences_millis:?} ms"
    );
}

#[test]
fn a_headset_that_started_with_no_relay_finds_the_first_one_within_1_s() {
    for (running_index, outage_millis) in (0..4).zip([7000, 19_000, 31_000, 60_000]) {
        let mut testbed = Testbed::start(1);
        (0..4).filter(|index| *index != running_index).for_each(|index| testbed.kill_relay(index));
        testbed.restart_client(0);
        testbed.set_link_state(0, LinkState::Down);
        testbed.advance_millis(outage_millis);
        testbed.set_link_state(0, LinkState::Up);
        testbed.advance_millis(1000);
        assert!(testbed.clients[0].engine.is_link_up(testbed.now), "relay {running_index}");
    }
}

#[test]
fn relays_that_answer_only_probes_do_not_keep_a_headset_from_the_last_one() {
    let testbed = Testbed::start(1);
    let topology = testbed.control.get_state().snapshot.topology.clone();
    let config = HeadsetConfig::new(UserId(1), HeadsetId(1), SiteId(0), topology);
    let mut engine = Headset::with_state(config, None, 1, testbed.now);
    let (mut buffer, mut dial_count) = ([0; MAX_DATAGRAM_SIZE], 0);
    for elapsed_millis in (0..2500).step_by(10) {
        let now = testbed.now + Duration::from_millis(elapsed_millis);
        engine.handle_timeout(now);
        while let Some(transmit) = engine.poll_transmit(now, &mut buffer) {
            let probe = LineProbe::parse(&buffer[..transmit.length]).unwrap();
            let reply = LineProbe { is_reply: true, ..probe };
            engine.handle_datagram(now, transmit.destination, &mut reply.encode());
        }
        dial_count += std::iter::from_fn(|| engine.poll_transport()).count();
    }
    assert_eq!(dial_count, 4);
}
