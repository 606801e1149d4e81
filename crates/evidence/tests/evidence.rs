use quayvox_evidence::*;
use quayvox_protocol::recording::*;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

fn create_coverage(relay: u32, interval: Interval, presence: &[(i64, bool)]) -> Coverage {
    let create_record = |&(since_ms, is_reachable): &_| PresenceRecord {
        user: 1,
        headset: 1,
        is_signed_out: false,
        is_locked: false,
        is_reachable,
        since_ms,
    };
    let presence = presence.iter().map(create_record).collect();
    Coverage {
        relay,
        from_ms: interval.start,
        until_ms: interval.end,
        presence,
        ..Coverage::default()
    }
}

#[test]
fn partial_copies_in_any_order_give_the_original_bursts_and_their_gaps() {
    for seed in 0..200 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut copies, mut evidence) =
            ([(); 2].map(|()| RunBuilder::default()), Evidence::default());
        let mut span = Span { first_sequence: u32::MAX - 500, is_last: true, ..Span::default() };
        let mut expected = Vec::new();
        for _ in 0..6 {
            span.first_sequence = span.first_sequence.wrapping_add(span.frame_count);
            span.time_ms = span.get_end_ms() + rng.random_range(0..100);
            (span.frame_count, span.is_last) = (rng.random_range(1..600), rng.random_ratio(3, 4));
            let outage = rng.random_range(0..300)..rng.random_range(0..600);
            let mut missing = Vec::from_iter(0..span.frame_count);
            for index in (0..span.frame_count).filter(|index| !outage.contains(index)) {
                for copy in copies.iter_mut().filter(|_| rng.random_ratio(9, 10)) {
                    copy.push_frame(span.get_frame(index), &index.to_be_bytes());
                    missing.retain(|other| *other != index);
                }
            }
            evidence.receipts.push(Receipt {
                span,
                played_count: span.frame_count,
                ..Receipt::default()
            });
            expected.push((span.time_ms, span.frame_count, missing));
        }
        evidence.runs = copies.iter_mut().flat_map(RunBuilder::take_runs).collect();
        evidence.runs.shuffle(rng);
        let describe_burst = |burst: &Burst| {
            assert!(burst.has_known_end() && !burst.has_conflict);
            assert!(burst.payloads.iter().all(|(index, payload)| *payload == index.to_be_bytes()));
            (
                burst.start_ms,
                burst.frame_count,
                Vec::from_iter(burst.collect_gaps().into_iter().flatten()),
            )
        };
        assert_eq!(
            Vec::from_iter(assemble_bursts(&evidence).iter().map(describe_burst)),
            expected,
            "seed {seed}"
        );
    }
}

#[test]
fn each_played_frame_counts_once_across_headsets_and_different_payloads_conflict() {
    let span = Span { frame_count: 150, is_last: true, ..Span::default() };
    let create_receipt = |headset, index, played_count| {
        let span = Span { frame_count: played_count, ..span.get_frame(index) };
        Receipt { span, user: 2, headset, played_count, ..Receipt::default() }
    };
    let receipts = [(1, 0, 40), (1, 100, 48), (1, 100, 48), (2, 0, 60)];
    let evidence = Evidence {
        runs: [1, 2]
            .map(|byte| FrameRun {
                span,
                sizes: vec![1; 150],
                payloads: vec![byte; 150],
                ..FrameRun::default()
            })
            .into(),
        receipts: receipts
            .map(|(headset, index, count)| create_receipt(headset, index, count))
            .into(),
        ..Evidence::default()
    };
    let [burst] = &assemble_bursts(&evidence)[..] else { panic!("expected one burst") };
    assert_eq!(burst.count_played(2).unwrap().played_count, 108);
    assert!(burst.count_played(3).is_none() && burst.has_conflict);
}

#[test]
fn frames_after_a_pause_of_the_talker_keep_their_times() {
    let span = Span { frame_count: 400, is_last: true, time_ms: 10_000, ..Span::default() };
    for (pause_index, pause_ms) in [(100, 4000), (300, 400)] {
        let get_time_ms =
            |index| span.get_frame(index).time_ms + pause_ms * i64::from(index >= pause_index);
        let mut runs = RunBuilder::default();
        (0..400).for_each(|index| {
            runs.push_frame(Span { time_ms: get_time_ms(index), ..span.get_frame(index) }, &[1])
        });
        let receipts = vec![Receipt { span, user: 2, played_count: 400, ..Receipt::default() }];
        let evidence = Evidence { runs: runs.take_runs(), receipts, ..Evidence::default() };
        let [burst] = &assemble_bursts(&evidence)[..] else { panic!("expected one burst") };
        assert!((0..400).all(|index| burst.get_time_ms(index) == get_time_ms(index)));
        assert!(burst.iter_pauses().map(|pause| pause.end - pause.start).eq([pause_ms]));
        assert_eq!(burst.count_played(2).unwrap().played_count, burst.frame_count);
    }
}

#[test]
fn a_measured_delay_tells_a_short_pause_from_a_difference_between_clocks() {
    let span = Span { frame_count: 400, is_last: true, time_ms: 10_000, ..Span::default() };
    for (skew_ms, step_ms) in [(0, 0), (800, 0), (-140, 0), (50, 10_000)] {
        let mut runs = RunBuilder::default();
        for index in 0..400 {
            // Two relays alternate, and the second learns of the step later.
            let (mut frame, relay) = (span.get_frame(index), index / 20 % 2);
            let delay_ms = 140 * i64::from(index >= 100);
            frame.time_ms += delay_ms
                + skew_ms * i64::from(relay)
                + step_ms * i64::from(index >= 280 + relay * 50);
            runs.push_delayed_frame(frame, &[1], Some(delay_ms));
        }
        let evidence = Evidence { runs: runs.take_runs(), ..Evidence::default() };
        let [burst] = &assemble_bursts(&evidence)[..] else { panic!("expected one burst") };
        assert!(burst.iter_pauses().eq(Some(12_000..12_140)));
        assert!(burst.iter_clock_steps().eq((step_ms > 0).then_some(15_740..25_740)));
    }
}

#[test]
fn a_saturated_index_adds_no_frames_and_different_digests_conflict() {
    let span = Span {
        frame_count: 2,
        burst_index: Span::MAX_BURST_INDEX,
        time_ms: 60_000,
        ..Span::default()
    };
    let runs = [1, 2].map(|digest| FrameRun {
        span,
        sizes: vec![1; 2],
        digests: vec![1, digest],
        ..FrameRun::default()
    });
    let evidence = Evidence { runs: runs.into(), ..Evidence::default() };
    let [burst] = &assemble_bursts(&evidence)[..] else { panic!("expected one burst") };
    assert_eq!((burst.frame_count, burst.has_known_start(), burst.has_conflict), (2, false, true));
}

#[test]
fn a_link_is_not_down_while_the_records_of_another_site_are_missing() {
    let coverage = vec![
        create_coverage(1, 0..9000, &[(0, true), (300, false)]),
        create_coverage(2, 0..2400, &[]),
    ];
    let holes = find_presence_holes(&coverage, [vec![1], vec![2]].into_iter(), &(0..i64::MAX));
    let outages = find_link_outages(&Evidence { coverage, ..Evidence::default() }, 0, &holes);
    assert!(outages[&1].iter().map(|outage| (outage.start, outage.end)).eq([(300, 2000)]));
}

#[test]
fn a_hole_needs_two_uncovered_relays_or_the_only_one() {
    let coverage =
        [(1, 0..3000), (1, 8000..20_000), (2, 0..6000), (2, 9000..20_000), (3, 0..20_000)]
            .map(|(relay, interval)| create_coverage(relay, interval, &[]));
    let find_holes = |relays: &[u32]| {
        let holes = find_site_holes(&coverage, relays, &(1000..10_000));
        Vec::from_iter(holes.iter().map(|hole| (hole.start, hole.end)))
    };
    assert_eq!(find_holes(&[1, 3]), []);
    assert_eq!(find_holes(&[1, 2, 3]), [(5600, 8000)]);
    assert_eq!(find_holes(&[1]), [(2600, 8000)]);
    assert_eq!(find_holes(&[4, 5]), [(1000, 10_000)]);
}

#[test]
fn a_link_is_down_only_while_a_relay_says_so_and_none_hears_it() {
    let find_outages = |coverage: Vec<Coverage>| {
        let outages = find_link_outages(&Evidence { coverage, ..Evidence::default() }, 100, &[]);
        Vec::from_iter(outages[&1].iter().map(|outage| (outage.start, outage.end)))
    };
    let interrupted = create_coverage(1, 100..900, &[(0, true), (300, false), (600, true)]);
    let with_partner =
        |end, presence| vec![interrupted.clone(), create_coverage(2, 100..end, presence)];
    assert_eq!(find_outages(with_partner(900, &[(0, true)])), []);
    assert_eq!(find_outages(with_partner(900, &[(0, true), (320, false)])), [(320, 600)]);
    assert_eq!(find_outages(vec![create_coverage(1, 100..200, &[(0, true)])]), []);
    assert_eq!(find_outages(vec![create_coverage(1, 100..200, &[(5, false)])]), [(5, i64::MAX)]);
}

#[cfg(feature = "audio")]
#[test]
fn the_mix_has_every_talker_at_its_time_and_a_hole_is_silent_and_labelled() {
    use quayvox_audio::{Encoder, EncoderConfig, measure_rms};
    let mut runs = RunBuilder::default();
    // More talkers than a headset mixes, across the boundary of two blocks.
    for talker in 0..20 {
        let mut encoder = Encoder::new(EncoderConfig::default()).unwrap();
        let span = Span {
            source: Source { talker, ..Source::default() },
            time_ms: 10_507,
            ..Span::default()
        };
        for index in 0..50 {
            let samples = std::array::from_fn(|index| {
                0.02 * (index as f32 * std::f32::consts::TAU / 120.0).sin()
            });
            let payload = encoder.encode_frame(&samples).unwrap();
            if !(40..45).contains(&index) {
                runs.push_frame(span.get_frame(index), payload.as_bytes());
            }
        }
    }
    let evidence = Evidence { runs: runs.take_runs(), ..Evidence::default() };
    let (bursts, mut file) = (assemble_bursts(&evidence), Vec::new());
    let markers = [Marker { interval: 11_307..11_407, label: "Hole".into() }];
    write_wav(&mut file, &Vec::from_iter(&bursts), &(10_000..11_700), &markers).unwrap();

    assert_eq!(file[4..8], (file.len() as u32 - 8).to_le_bytes());
    let (data, trailer) = file[44..].split_at(1700 * 96);
    let samples = Vec::from_iter(
        data.as_chunks().0.iter().map(|bytes| f32::from(i16::from_le_bytes(*bytes)) / 32768.0),
    );
    let measure_peak = |start_ms: usize, end_ms: usize| {
        measure_rms(&samples[start_ms * 48..end_ms * 48]) * 2f32.sqrt()
    };
    assert_eq!(
        [measure_peak(0, 507), measure_peak(1307, 1407), measure_peak(1507, 1700)],
        [0.0; 3]
    );
    for start_ms in (600..1300).step_by(5) {
        assert!((0.34..0.46).contains(&measure_peak(start_ms, start_ms + 5)), "{start_ms} ms");
    }
    assert_eq!(
        (&trailer[..4], &trailer[32..36]),
        (&b"cue "[..], &(1307u32 * 48).to_le_bytes()[..])
    );
    assert!(trailer.ends_with(b"Hole\0\0"));
}

#[test]
#[should_panic(expected = "known issue:")]
fn a_pause_of_60_ms_shifts_no_frame() {
    let span = Span { frame_count: 200, is_last: true, time_ms: 10_000, ..Span::default() };
    let mut runs = RunBuilder::default();
    for index in 0..200 {
        let (mut frame, delay_ms) = (span.get_frame(index), 60 * i64::from(index >= 100));
        frame.time_ms += delay_ms;
        runs.push_delayed_frame(frame, &[1], Some(delay_ms));
    }
    let evidence = Evidence { runs: runs.take_runs(), ..Evidence::default() };
    let time_ms = assemble_bursts(&evidence)[0].get_time_ms(100);
    assert!(time_ms == 12_060, "known issue: time_ms is {time_ms}, expected 12060");
}

#[test]
#[should_panic(expected = "known issue:")]
fn a_restarted_relay_that_hears_nobody_does_not_stand_in_for_its_partner() {
    // Relay 1 resumes from a pause, forwards speech, and crashes before its next batch is stored.
    let coverage = [
        create_coverage(1, 0..10_050, &[(0, true), (6150, false)]),
        create_coverage(2, 9700..20_000, &[]),
    ];
    let interval = 10_100..10_200;
    let hole_count = find_site_holes(&coverage, &[1, 2], &interval).len()
        + find_single_relay_gaps(&coverage, &[1, 2], &interval).len();
    assert!(hole_count > 0, "known issue: only a receipt can mark this speech as missing");
}
