# Gain control that never raises noise

**Problem.** Gain control took any 500 ms that rose, fell and had a new spectral shape for the wearer's speech. Impacts and machinery do all
three, so the open microphone of a silent wearer gained 9 to 14 dB within 15 s. With one talker and three idle microphones at 10 dB SNR, a
speech recognizer got 63% of the words wrong, against 7% with one microphone, and 17% with gain control off.

All word error rates are those of `openai/whisper-base`; no person listened.

## What counts as a voice

| Option | Result |
| --- | --- |
| RNNoise as a veto | 67% word errors: one false segment still sets the gain. It also takes 1% of a core |
| A ceiling on the amplified noise floor | Not built. It still raises quiet noise up to the ceiling, and leaves a quiet wearer in loud noise unraised |
| Gain only during speech | Not built. The first syllable, often "Stop", would have no gain |
| **Syllables: a pitch that glides** | Below |

A syllable is a run of frames with a continuous pitch of 70 to 530 Hz, by normalized correlation. Machines have a steady pitch or none.
Syllables found in 339 s, in a NumPy prototype; engine, wind and reversing alarm gave none in any row:

| Correlation; frames; pitch range; above the floor | Impacts | Machinery (most within 4 s) | Speech in machinery at 10 dB | Speech in mixed noise at 0 dB |
| --- | --- | --- | --- | --- |
| 0.6; 4; 3%; no limit | 2 | 25 (3) | 535 | 322 |
| 0.7; 4; 6%; 9 dB | 0 | 5 (2) | 422 | 201 |
| 0.7; 5; 3%; no limit | 0 | 6 (3) | 422 | 207 |
| **0.7; 5; 6%; 9 dB** | 0 | 1 (1) | 367 | 169 |
| 0.8; 5; 6%; 9 dB | 0 | 0 | 307 | 107 |

No row is safe for a whole shift by itself, so a score gains 1 for each syllable and loses 1 in 15 s, and levels count from 2.5 on. A window
("three in 4 s") would never confirm a signaller who says two syllables every 10 s. After a press, one syllable is enough.

Two versions failed the existing tests. Counting only the segment in which a syllable ends measured the loudest part of each phrase, and gave
too little gain. Discarding the segments before the confirmation left so few levels that a horn moved the mean by 3.6 dB.

**Cost.** A quiet wearer on an open microphone is raised after about 5 to 10 s of speech, not 1 s. Whispers are not raised.

## Lowering idle microphones

The plan was to lower them at the listener, by each frame's speech flag. But a frame has no spare bit to say "push-to-talk", and released headsets
would not set it, so their presses would be lowered. The *talker's* headset knows its trigger, and plays the same speech as its listeners, so it lowers itself.
That needs no protocol change, and helps released listeners. It starts about 60 ms after the speech does, and misses speech that only the listener hears, on another channel.

A steady siren becomes the voice detector's noise within 5 s, so the flag alone would lower it. A frame is therefore idle only if it is also
below -26 dBFS, and has under 20% of its power in spectral peaks. A reversing alarm is then never lowered either.

Word errors in 1,890 words, four microphones, on the tuning material, offline:

| Step | % |
| --- | --- |
| Before | 62.9 |
| Gain only from syllables | 15.7 |
| And lowering by the speech flag alone | 13.3 |
| And lowering only what is neither loud nor tonal (with a peak share of 30%) | 12.8 |

The last two do not differ significantly. A peak share of 30% missed horn blasts in strong gusts, hence 20%.

With the final constants the figure is 12.1%.

A test by someone else found that the detector's misses in gusts now cost speech: at -38 dBFS and a mean SNR of 0 dB, 9 of 20 first words were lowered; at 5 dB, 2; at 10 dB, none.
So the level is compared after a quiet wearer's gain, and a safety-critical channel is never lowered. Four open microphones there have the 15.7% above.

A siren that fades in is still lowered for the 60 ms in which it is within 2 dB of the noise. A faster tone detector did not change that, and halved the
time for which wind was lowered. The check therefore starts at 3 dB above the noise.

## On other material

`tools/measure_intelligibility.py` has other recordings, voices, machines and seeds, and runs real headsets.

`tools/measure_intelligibility.py --seed 9`, one run: real headsets with open microphones, of which one has speech, each in its own port noise at 10 dB SNR. The word errors are
those of the model `openai/whisper-base`; no person listened.

| Measure | 0.2.1 | 0.3.0 |
| --- | --- | --- |
| Word errors with four microphones, % of 1,365 (target 14) | 83.6 | 4.2 |
| With one, % of 455 | 2.2 | 1.8 |

In 300 s of each of five noises, the gain stays at 0 dB (target 1). A voice that is 14 dB too quiet has 12 to 13 dB after 15 s (`--seed 8`).
