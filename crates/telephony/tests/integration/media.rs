//! A sender and a receiver, joined by a modelled network in virtual time.

use std::collections::BTreeMap;
use std::f64::consts::TAU;
use std::net::SocketAddr;
use std::time::Duration;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use quayvox_audio::measure_rms;
use quayvox_protocol::time::LocalTime;
use quayvox_telephony::{
    Codec, DropReason, PayloadFormat, RtpReceiver, RtpSender, SourceFilter, SrtpKey, SrtpSuite,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const TONE_RMS: f32 = 0.3 * std::f32::consts::FRAC_1_SQRT_2;
const KEY: SrtpKey = SrtpKey { suite: SrtpSuite::AesCm128HmacSha1_80, material: [7; 30] };

fn create_address(host: u8, port: u16) -> SocketAddr {
    ([192, 0, 2, host], port).into()
}

fn convert_millis(millis: f64) -> LocalTime {
    LocalTime::MIN_START + Duration::from_secs_f64(millis / 1e3)
}

/// Returns 20 ms of a tone, whose frequency is a multiple of 50 Hz so that frames join.
fn create_tone(frequency: f64) -> [f32; 960] {
    std::array::from_fn(|index| 0.3 * (TAU * frequency * index as f64 / 48e3).sin() as f32)
}

fn create_packet(ssrc: u32, payload_type: u8, timestamp: u32, payload: &[u8]) -> Vec<u8> {
    [&[0x80, payload_type, 0, 0][..], &timestamp.to_be_bytes(), &ssrc.to_be_bytes(), payload]
        .concat()
}

fn create_receiver(filter: SourceFilter) -> RtpReceiver {
    RtpReceiver::new(PayloadFormat::new(Codec::Pcmu), filter, None).unwrap()
}

struct Link {
    sender: RtpSender,
    receiver: RtpReceiver,
    in_flight: BTreeMap<(LocalTime, u64), Vec<u8>>,
    sent_count: u64,
    /// The length of the sender's 20 ms on the receiver's clock.
    interval_millis: f64,
    block_length: usize,
    now_millis: f64,
}

impl Link {
    fn new(codec: Codec, key: Option<&SrtpKey>) -> Self {
        let format = PayloadFormat::new(codec);
        Self {
            sender: RtpSender::new(format, u64::MAX, key).unwrap(),
            receiver: RtpReceiver::new(format, SourceFilter::Any, key).unwrap(),
            in_flight: BTreeMap::new(),
            sent_count: 0,
            interval_millis: 20.0,
            block_length: 960,
            now_millis: 7.0,
        }
    }

    /// Runs for `seconds`, and returns the output. Frame `n` is sent at the end of interval `n`;
    /// `get_delay` returns its network delay in milliseconds, or `None` to lose it.
    fn run_for(
        &mut self,
        seconds: f64,
        mut get_frame: impl FnMut(u64) -> [f32; 960],
        mut get_delay: impl FnMut(u64) -> Option<f64>,
    ) -> Vec<f32> {
        let mut output = vec![0.0; (seconds * 48e3) as usize];
        for block in output.chunks_exact_mut(self.block_length) {
            self.now_millis += block.len() as f64 / 48.0;
            while (self.sent_count + 1) as f64 * self.interval_millis <= self.now_millis {
                let index = self.sent_count;
                self.sent_count += 1;
                let send_time = self.sent_count as f64 * self.interval_millis;
                self.sender.write_samples(&get_frame(index), |packet| {
                    let arrival = get_delay(index).map(|delay| convert_millis(send_time + delay));
                    self.in_flight.extend(arrival.map(|time| ((time, index), packet.to_vec())));
                });
            }
            let now = convert_millis(self.now_millis);
            while let Some(entry) = self.in_flight.first_entry().filter(|next| next.key().0 <= now)
            {
                let ((time, _), packet) = entry.remove_entry();
                let _ = self.receiver.handle_datagram(time, create_address(1, 4000), &packet);
            }
            self.receiver.read_samples(now, block);
        }
        output
    }

    /// Returns the milliseconds from a tone's first sample at the sender until that sample's time
    /// at the receiver, where a block ends at the time of its read. It includes the packet's 20 ms.
    fn measure_delay(&mut self) -> f64 {
        self.run_for(0.4, |_| [0.0; 960], |_| Some(0.0));
        let (start, onset) = (self.now_millis, self.sent_count as f64 * self.interval_millis);
        let output = self.run_for(0.4, |_| create_tone(1000.0), |_| Some(0.0));
        start + output.iter().position(|sample| sample.abs() > 0.1).unwrap() as f64 / 48.0 - onset
    }
}

/// Returns the level of what is not a tone of `frequency`, in decibels relative to the whole.
fn measure_distortion(samples: &[f32], frequency: f64) -> f32 {
    let phase = |index: usize| TAU * frequency * index as f64 / 48e3;
    let correlate = |wave: fn(f64) -> f64| {
        let products = samples.iter().enumerate().map(|(i, x)| f64::from(*x) * wave(phase(i)));
        2.0 * products.sum::<f64>() / samples.len() as f64
    };
    let tone_power = (correlate(f64::sin).powi(2) + correlate(f64::cos).powi(2)) / 2.0;
    10.0 * (1.0 - tone_power as f32 / measure_rms(samples).powi(2)).abs().log10()
}

#[test]
fn carries_a_tone_in_each_codec_with_and_without_srtp() {
    let short_key = SrtpKey { suite: SrtpSuite::AesCm128HmacSha1_32, ..KEY };
    for codec in Codec::ALL {
        for (key, block_length) in [(None, 960), (Some(&KEY), 480), (Some(&short_key), 1920)] {
            let mut link = Link { block_length, ..Link::new(codec, key) };
            let output = link.run_for(4.0, |_| create_tone(1150.0), |_| Some(1.0));
            let tail = &output[output.len() - 1920..];
            assert!((measure_rms(tail) / TONE_RMS - 1.0).abs() < 0.1, "{codec:?}");
            let distortion = measure_distortion(tail, 1150.0);
            assert!(distortion < -25.0, "{codec:?}: {distortion} dB");
            assert_eq!(link.receiver.get_counters().concealed_millis, 0, "{codec:?}");
        }
    }
}

#[test]
fn passes_the_telephone_band_and_does_not_alias() {
    for (codec, frequency, gains) in [
        (Codec::Pcma, 3300.0, 0.85..1.05),
        (Codec::Pcma, 4600.0, 0.0..0.02),
        (Codec::G722, 6500.0, 0.85..1.1),
    ] {
        let output = Link::new(codec, None).run_for(1.0, |_| create_tone(frequency), |_| Some(0.0));
        let gain = measure_rms(&output[24_000..]) / TONE_RMS;
        assert!(gains.contains(&gain), "{codec:?} at {frequency} Hz: gain {gain}");
    }
}

#[test]
fn adds_little_more_than_one_packet_on_a_clean_network() {
    for codec in Codec::ALL {
        for phase in 0..20 {
            let mut link = Link { now_millis: phase.into(), ..Link::new(codec, None) };
            let delay = link.measure_delay();
            assert!((20.0..31.0).contains(&delay), "{codec:?}, phase {phase}: {delay} ms");
        }
    }
}

/// Two hours at 500 ppm are 3.6 s of drift. The sequence number and the timestamp both wrap.
#[test]
fn corrects_clock_drift_for_hours_without_a_gap() {
    let tone = create_tone(500.0);
    std::thread::scope(|scope| {
        for parts_per_million in [-500.0, 500.0] {
            scope.spawn(move || {
                let mut link = Link::new(Codec::Pcmu, Some(&KEY));
                link.sender.skip_samples(5 * (u32::MAX as usize - 480_000));
                link.interval_millis *= 1.0 + parts_per_million / 1e6;
                for _ in 0..720 {
                    link.run_for(10.0, |_| tone, |_| Some(0.0));
                }
                let counters = link.receiver.get_counters();
                assert_eq!(counters.accepted_packet_count, link.sent_count);
                assert_eq!((counters.concealed_millis, counters.skipped_packet_count), (0, 0));
                let delay = link.measure_delay();
                assert!(delay < 35.0, "{parts_per_million} ppm: {delay} ms");
            });
        }
    });
}

#[test]
fn conceals_isolated_losses() {
    for codec in Codec::ALL {
        let mut link = Link::new(codec, None);
        let output =
            link.run_for(3.0, |_| create_tone(250.0), |index| (index % 10 != 9).then_some(0.0));
        let min_rms = output[9600..].chunks(480).map(measure_rms).fold(1.0, f32::min);
        assert!(min_rms > 0.3 * TONE_RMS, "{codec:?}: {min_rms}");
        assert!(link.measure_delay() < 31.0, "{codec:?}");
    }
}

#[test]
fn adapts_to_jitter_and_recovers_its_delay() {
    for seed in 0..10 {
        let (mut link, mut random) = (Link::new(Codec::Pcmu, None), StdRng::seed_from_u64(seed));
        let mut get_delay = |_| Some(random.random_range(0.0..60.0));
        let speak = |index| if index % 50 < 35 { create_tone(500.0) } else { [0.0; 960] };
        link.run_for(10.0, speak, &mut get_delay);
        let concealed_millis = link.receiver.get_counters().concealed_millis;
        link.run_for(30.0, speak, &mut get_delay);
        let concealed_millis = link.receiver.get_counters().concealed_millis - concealed_millis;
        assert!(concealed_millis < 150, "seed {seed}: {concealed_millis} ms");
        link.run_for(16.0, speak, |_| Some(0.0));
        assert!(link.measure_delay() < 35.0, "seed {seed}");
    }
}

#[test]
fn does_not_keep_the_delay_of_a_network_stall() {
    for stall_packet_count in [4, 9, 25, 150] {
        let mut link = Link::new(Codec::Pcmu, None);
        let speak = |index| if index % 50 < 35 { create_tone(500.0) } else { [0.0; 960] };
        let end = 100 + stall_packet_count;
        let get_delay = |index| {
            Some(if (100..end).contains(&index) { 20.0 * (end - index) as f64 } else { 0.0 })
        };
        link.run_for(12.0, speak, get_delay);
        let delay = link.measure_delay();
        assert!(delay < 35.0, "{stall_packet_count} packets: {delay} ms");
    }
}

#[test]
fn plays_each_talkspurt_whole_whatever_the_timestamps_do_between_them() {
    for skipped_millis in [0, 300, 500, 60_000, 400_000_000] {
        let mut link = Link::new(Codec::Pcmu, None);
        for _ in 0..3 {
            let first = link.sent_count;
            let get_delay = |index| (index < first + 25).then_some(0.0);
            let output = link.run_for(1.0, |_| create_tone(500.0), get_delay);
            let loud_count = output.chunks(96).filter(|x| measure_rms(x) > 0.9 * TONE_RMS).count();
            assert!((248..265).contains(&loud_count), "{skipped_millis} ms: {loud_count}");
            assert!(!link.receiver.read_samples(convert_millis(link.now_millis), &mut [0.0; 480]));
            link.sender.skip_samples(48 * skipped_millis);
        }
    }
}

#[test]
fn plays_packets_of_any_length_without_concealment() {
    for packet_millis in [10, 30, 40, 60] {
        let (mut receiver, mut samples) = (create_receiver(SourceFilter::Any), [0.0; 960]);
        for millis in 1..3000u32 {
            let now = convert_millis(millis.into());
            if millis % packet_millis == 0 {
                let packet =
                    create_packet(1, 0, 8 * millis, &vec![0xa0; 8 * packet_millis as usize]);
                receiver.handle_datagram(now, create_address(1, 4000), &packet).unwrap();
            }
            if millis % 20 == 7 {
                assert!(receiver.read_samples(now, &mut samples) || millis < 100);
            }
        }
        let counters = receiver.get_counters();
        assert_eq!((counters.concealed_millis, counters.skipped_packet_count), (0, 0));
    }
}

#[test]
fn reports_each_digit_once() {
    let mut receiver = create_receiver(SourceFilter::Any);
    for (timestamp, event, flags) in
        [(80, 10, 0), (80, 10, 0x80), (900, 10, 0), (80, 10, 0x80), (1700, 16, 0), (2500, 5, 0x80)]
    {
        let packet = create_packet(1, 101, timestamp, &[event, flags, 0, 160]);
        receiver.handle_datagram(convert_millis(0.0), create_address(1, 4000), &packet).unwrap();
    }
    assert_eq!(std::iter::from_fn(|| receiver.poll_digit()).collect::<String>(), "**5");
}

#[test]
fn a_stray_sender_cannot_take_over_a_call() {
    let (signalled, peer) = (create_address(1, 4000), create_address(2, 0).ip());
    let mut receiver = create_receiver(SourceFilter::Call { signalled, peer });
    for (millis, (host, port), ssrc, is_accepted) in [
        (0, (3, 4000), 1, false),
        (20, (2, 5000), 1, true),
        (40, (2, 5002), 1, false),
        (9000, (2, 5002), 2, false),
        (9020, (3, 5000), 1, false),
        // A NAT's binding changes.
        (9040, (2, 5002), 1, true),
        (9060, (1, 4000), 3, true),
        (9080, (2, 5002), 1, false),
        (20_000, (1, 4002), 4, false),
    ] {
        let packet = create_packet(ssrc, 0, millis * 8, &[0; 160]);
        let source = create_address(host, port);
        let result = receiver.handle_datagram(convert_millis(millis.into()), source, &packet);
        assert_eq!(result.is_ok(), is_accepted, "at {millis} ms");
        assert_eq!(receiver.get_source() == Some(source), is_accepted, "at {millis} ms");
    }
}

#[test]
fn a_radio_line_takes_one_sender_at_a_time_and_never_its_own() {
    let hosts = [1, 2].map(|host| create_address(host, 0).ip());
    let mut receiver = create_receiver(SourceFilter::Addresses(hosts.into()));
    receiver.set_ignored_ssrc(9);
    for (millis, host, ssrc, is_accepted) in
        [(0, 1, 9, false), (0, 3, 3, false), (0, 1, 1, true), (100, 2, 2, false), (300, 2, 2, true)]
    {
        let (time, source) = (convert_millis(millis.into()), create_address(host, 4000));
        let result = receiver.handle_datagram(time, source, &create_packet(ssrc, 0, 0, &[0; 160]));
        assert_eq!(result.is_ok(), is_accepted, "host {host} at {millis} ms");
    }
}

#[test]
fn refuses_plain_altered_and_replayed_packets_under_srtp() {
    let (mut link, mut packet) = (Link::new(Codec::Pcmu, Some(&KEY)), Vec::new());
    link.sender.write_samples(&create_tone(500.0), |bytes| packet = bytes.to_vec());
    let mut altered = packet.clone();
    altered[20] ^= 1;
    let results = [&create_packet(1, 0, 0, &[0; 160]), &altered, &packet, &packet].map(|bytes| {
        link.receiver.handle_datagram(convert_millis(0.0), create_address(1, 4000), bytes)
    });
    let refusal = Err(DropReason::Unauthenticated);
    assert_eq!(results, [refusal, refusal, Ok(()), refusal]);
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn recovers_from_arbitrary_packets(
        codec in prop::sample::select(&Codec::ALL[..]),
        has_key: bool,
        packets in prop::collection::vec(
            (0x80..0xc0u8, any::<u32>(), prop::collection::vec(any::<u8>(), 0..400), 0..500usize),
            0..80,
        ),
    ) {
        let mut link = Link::new(codec, has_key.then_some(&KEY));
        let (ssrc, payload_type) = (link.sender.get_ssrc(), PayloadFormat::new(codec).payload_type);
        for (first_byte, timestamp, payload, length) in packets {
            let mut packet = create_packet(ssrc, payload_type, timestamp, &payload);
            packet[0] = if length % 2 == 0 { 0x80 } else { first_byte };
            packet.truncate(length);
            let now = convert_millis(link.now_millis);
            let _ = link.receiver.handle_datagram(now, create_address(1, 4000), &packet);
            let output = link.run_for(0.02, |_| [0.0; 960], |_| None);
            prop_assert!(output.iter().all(|sample| sample.abs() < 3.0));
        }
        let output = link.run_for(1.0, |_| create_tone(500.0), |_| Some(0.0));
        prop_assert!((measure_rms(&output[38_400..]) / TONE_RMS - 1.0).abs() < 0.2);
    }
}

#[test]
fn a_long_silence_stays_silent_and_the_next_sound_starts_whole() {
    for codec in Codec::ALL {
        let mut link = Link::new(codec, None);
        let mut run_tone = |silence_s| {
            let silence = link.run_for(silence_s, |_| [0.0; 960], |_| Some(0.0));
            let tone = link.run_for(0.4, |_| create_tone(1000.0), |_| Some(0.0));
            (measure_rms(&silence[4800..]), measure_rms(&tone[..2880]), tone)
        };
        run_tone(0.4);
        // The sender encodes all of the short silence.
        let (_, expected_rms, _) = run_tone(0.2);
        let (noise_rms, onset_rms, tone) = run_tone(30.0);
        assert!(noise_rms < 5e-4, "{codec:?}: {noise_rms}");
        assert!((onset_rms / expected_rms - 1.0).abs() < 0.05, "{codec:?}: {onset_rms}");
        assert!(measure_distortion(&tone[2880..3840], 1000.0) < -20.0, "{codec:?}");
    }
}
