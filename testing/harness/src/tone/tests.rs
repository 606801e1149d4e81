use quayvox_audio::{Decoder, convert_samples_to_duration};

use super::*;
use crate::time::HarnessTime;

#[test]
fn recovers_talkers_and_phases_from_decoded_mix() {
    let lookahead_count = CodecMode::default().get_lookahead_sample_count();
    let lookahead_us = convert_samples_to_duration(lookahead_count).as_micros() as u64;
    for first_id in 0..CARRIER_COUNT as u32 {
        let talkers = [(UserId(first_id), 3), (UserId(first_id + 1), 9)];
        let mut decoders = talkers.map(|_| Decoder::new().unwrap());
        let (mut detector, mut windows) = (ToneDetector::default(), Vec::new());
        for frame_index in 0..2 * CYCLE_FRAME_COUNT {
            let mut mix = [0.0; FRAME_SAMPLE_COUNT];
            for ((talker, offset), decoder) in talkers.iter().zip(&mut decoders) {
                let frame = &get_cycle(*talker, CodecMode::default())
                    [(frame_index + offset) % CYCLE_FRAME_COUNT];
                let mut samples = [0.0; FRAME_SAMPLE_COUNT];
                decoder.decode_frame(frame.payload.as_bytes(), &mut samples).unwrap();
                mix.iter_mut().zip(samples).for_each(|(sum, sample)| *sum += sample);
            }
            windows.extend(detector.push_samples(HarnessTime(0), &mix));
        }
        let tones = &windows[1].tones;
        assert_eq!(tones.len(), 2, "talkers {talkers:?} gave {tones:?}");
        for (talker, offset) in talkers {
            let tone =
                tones.iter().find(|tone| tone.carrier_index == get_carrier_index(talker)).unwrap();
            let error_us =
                compute_phase_error_us(offset as u64 * FRAME_US - lookahead_us, tone.phase_us);
            assert!(error_us < MAX_DELAY_ERROR_US, "talker {talker} is off by {error_us} us");
        }
    }
}

#[test]
#[should_panic(expected = "known issue:")]
fn concealment_adds_no_carrier() {
    let talkers = [17, 19, 21, 0].map(UserId);
    let mut streams = talkers
        .map(|talker| (get_cycle(talker, CodecMode::default()), Decoder::new().unwrap(), false));
    let (mut rng, mut detector) = (create_rng(0, "loss", 0), ToneDetector::default());
    let mut added_tones = Vec::new();
    for frame_index in 0..6000 * CYCLE_FRAME_COUNT {
        let mut mix = [0.0; FRAME_SAMPLE_COUNT];
        for (cycle, decoder, is_lost) in &mut streams {
            // 70% of the frames are lost, in runs of 60 ms.
            if frame_index % 3 == 0 {
                *is_lost = rng.random_bool(0.7);
            }
            let payload = cycle[frame_index % CYCLE_FRAME_COUNT].payload.as_bytes();
            let mut samples = [0.0; FRAME_SAMPLE_COUNT];
            decoder.decode_frame(if *is_lost { &[] } else { payload }, &mut samples).unwrap();
            mix.iter_mut().zip(samples).for_each(|(sum, sample)| *sum += sample);
        }
        let tones =
            detector.push_samples(HarnessTime(0), &mix).into_iter().flat_map(|window| window.tones);
        added_tones.extend(
            tones
                .map(|tone| (frame_index / 16, UserId(tone.carrier_index.into())))
                .filter(|(_, talker)| !talkers.contains(talker)),
        );
    }
    assert!(added_tones.is_empty(), "known issue: {added_tones:?}");
}
