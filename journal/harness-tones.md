# Checking talker and delay from decoded audio

The history's play times come from the engine's own events. An engine that reported a frame as played, but output another
talker or output it later, would pass every checker. So some listeners decode, and the harness compares their PCM with the
record.

## Signal

The stamp must survive SILK, resampling and mixing with other talkers, which rules out sample values and carrier phase.
Each talker gets one of 23 carriers, 100 Hz apart, so a wrong talker goes unnoticed in one case of 23. The amplitude follows
a cosine whose phase is set by the capture time. One DFT bin per carrier and 20 ms gives the envelope, and one
Fourier coefficient gives the time.

The signal repeats every 16 frames, so each carrier is encoded once per process and replayed. The alternative was to
encode only for talkers that a decoding listener can hear. It was not built: with 500-listener channels and moves, that set
is large and changes during a run. Decoding headsets still send PCM through the engine's own encoder, so both paths are
checked.

## Wrong guess: a pure tone is the easiest input for the codec

Two talkers on adjacent carriers were encoded (SILK, 24 kbit/s), decoded and mixed, for all 23 carriers: 46 measurements
per row. The tone's peak amplitude is 0.1, and the envelope's period was 320 ms.

| Uniform noise amplitude | Mean phase error | Worst | Bytes per frame |
| --- | --- | --- | --- |
| 0 | 4.18 ms | 103.5 ms | 43.3 |
| 0.005 | 0.99 ms | 7.3 ms | 63.2 |
| **0.01** | **0.86 ms** | **3.4 ms** | 62.7 |
| 0.02 | 1.28 ms | 11.9 ms | 61.3 |
| 0.04 | 1.17 ms | 4.7 ms | 59.2 |

With no noise, the envelope of some carriers was unusable, and frames were well below the nominal 60 bytes, which would
have understated bytes per pair. Any noise floor fixes both. The worst case varies with the noise, so one mismatch proves
nothing: a run is invalid when more than 5% of tones are off by more than 5 ms. A record that omitted the codec's 6.5 ms
lookahead would fail that.

Through real engines (12 headsets, half of them decoding, with 5% loss and a mock relay), 2 of 363 tones were mismatched.
The error was 0.5 ms at the median and 2.3 ms at p99, so the engine's play times include the lookahead.

## Envelope period

When the encoder's complexity went from 9 to 5, the worst error passed the 5 ms limit: the margin had been luck. A shorter
period turns the same distortion into a smaller time error.

| Period, at complexity 5 | Mean phase error | Worst |
| --- | --- | --- |
| 320 ms | 1.33 ms | 5.4 ms |
| **106.7 ms** | **1.00 ms** | **2.3 ms** |

Through real engines, 2 of 434 tones are now mismatched, with an error of 0.7 ms at the median and 1.6 ms at p99. The cost
is that a delay error within 5 ms of a multiple of 106.7 ms goes unnoticed.

Occasional mismatches in overloaded runs (1 of 1,664) are within the method's noise: a simulation with no Wi-Fi loss
has 15 of 6,920.

## A carrier that the codec moves

The first full-size runs each reported a few `unrecorded_audio` violations, always of the 2,000 Hz carrier. The first
guess was concealment, but a small run with 100 ms outages showed none. Decoding each carrier alone, from each of the 16
start frames and with 20 loss patterns, at a third of the detector's threshold, found the cause: the 1,900 Hz tone
produced 2,000 Hz in 417 of 640 windows, 38 of them with no loss. No other carrier reached a neighbour in more than 15
windows, and none without loss. The carriers now skip 1,900 Hz. The threshold and the checker are unchanged.

## Frames that start late

With decoding listeners, `cell-overload` was invalid: 7.6% of its tones disagreed with the record, and a real run showed carriers 100 Hz beside
a talker's. Batched frames may play without up to 10 ms of their start.

| Change | Mismatched tones, 3 simulated seeds |
| --- | --- |
| No such grace while the delay limit falls, where it cut 8 ms from every frame; the likely source of those carriers | Not measured alone |
| Also skip windows whose delay varies by over 5 ms (a wrong guess) | 4.6% to 4.8% |
| Instead skip windows with any frame that starts late, as windows with a gap are | 0.1% to 1.4%, of about a fifth fewer windows |

So even a 1 ms cut disturbs the decoder, because concealment has advanced its state. In one run, warm-up included, 1.8% of the played frames
were cut. The report counts such a frame as on time if its remainder starts within the deadline.
