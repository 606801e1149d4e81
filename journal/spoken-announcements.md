# Eight tones, and words

## Problem

A belt pack has no screen. It had 32 tones, and the manual's table said "the screen has the name" for the member alarm. A worker who was moved heard that the
channel had changed, but not to which.

## Tones

A tone now stands for what the wearer must do, and words give the cause. The five that need a reflex keep their sounds: the link and member alarms, the siren, the fall warning
and the ring. The other 27 cues share three: it works, who hears you has changed, and check before you talk. An evacuation has its own sweeps. Each cue keeps its event.

Without a synthesizer, a wearer can no longer tell "muted" from "no one listens". Both mean that speech is not heard.

## Where the words come from

| Option | Result |
| --- | --- |
| A control node synthesizes them | Fails with no control node in reach, and adds audio to each view |
| Link libespeak-ng | GPL 3, and we are Apache 2.0. A hang or a crash would also stop the alarms |
| Link flite | Its licence permits that, but it has no Danish, and adds 27 MB |
| A child process for each phrase | Chosen. It took 16 ms with espeak-ng and 68 ms with flite, in one run each, which is shorter than the tone before it. So nothing is cached |

The core emits a text with an id, and the shell answers with samples. A C host uses the same two steps. Names keep only letters, digits and apostrophes, because
espeak-ng reads `[[...]]` as phonemes and byte 1 as a command, even without its markup option.

## Which voice

Word errors of `openai/whisper-base` in 16 phrases of 57 words, in quiet and in engine noise at 10 dB SNR. One run, so a few errors mean nothing. No person listened.

| Voice | Quiet | Noise |
| --- | --- | --- |
| espeak-ng `en-us` at 125, 140, 160 and 175 words a minute | 15, 16, 21, 19 | 34, 25, 33, 32 |
| Its variants `f3`, `m3` and `klatt`, at 160 | 19, 17, 15 | 32, 28, 30 |
| espeak-ng `en-gb`, at 160 | 20 | 20 |
| flite `kal16` | 11 | 27 |
| flite `rms` | 14 | 11 |
| flite `slt` | 2 | 17 |

We had meant to use espeak-ng alone. English now uses flite's `slt` if it is installed and the text is ASCII, and otherwise `en-gb`. The [results](#recognition) are
of other phrases, on a real headset's output.

Danish is a miss. With `whisper-small`, ten phrases had 31 errors in 34 words; gaps between words, or 125 words a minute, gave 30. The transcripts are close in sound ("Opkælfer med til Asen" for
"Opkald fra Mette Larsen"), and we had no human Danish to calibrate the recognizer with, so the voice's share of the errors is unknown. `--synthesizer` takes a better one.

## When they play

| Option | Result |
| --- | --- |
| Mix them under alarms and lifts at a lower level | Either they mask, or they are masked |
| Pause while the protected bus is above -40 dBFS | An open microphone on a lift always is, so the name of a lost member would never be spoken |
| Pause for each tone, and for each frame of a safety-critical, priority or evacuation talker that is speech or is above -30 dBFS | Chosen. In the first 5 s of a safety-critical burst any frame counts, so a press has silence before its first syllable |

The test compares two runs sample by sample: from 5 ms after a sound's start, the output with an announcement equals that without. On an open microphone, the words can still overlap
speech that the talker's detector misses. A paused phrase goes back 0.5 s. An alarm leaves about 2 s between repetitions, so a phrase lists two names at most, and an evacuation, which leaves 1 s, gets one word.

Words that wait can become false. So each topic has one slot, whose next text replaces the last, and an alarm's words are withdrawn when it clears. Words about an event expire after 10 s; the channel's
name never does.

## Recognition

`tools/measure_announcements.py`, one run for each language: 22 phrases from a real headset's output, for its channel, a caller, an emergency and a lost member. The recognizer is
`openai/whisper-base`, whose accuracy on human Danish we have not measured; no person listened. A phrase is *identified* if its transcript is nearer to it than to the other 21.

| Voice | Word errors in quiet; in engine noise at 10 dB SNR | Identified |
| --- | --- | --- |
| English, flite | 3; 20 of 84 | 21; 20 |
| Danish, espeak-ng | 64; 82 of 82 | 10; 8 |
