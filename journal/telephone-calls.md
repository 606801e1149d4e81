# Telephone calls: RTP, SIP and their cost

## Problem

A call must add at most 50 ms each way, follow the telephone's clock for hours, and cost at most 200 µs for each 20 ms, which is 100 calls on a core. A malformed message may cost only its own call.

## Libraries

`rsipstack` (transactions, dialogs, digests), `sdp-types`, `rtp-rs`, `rtc-srtp`, `audio-codec` (G.711, G.722) and libopus. `rsipstack` 0.7.14 needed these corrections, all in `crates/telephony/src/sip`:

| Behaviour | How it showed | Correction |
| --- | --- | --- |
| It parses and dispatches in single loops, so a panic or a blocked connection stops all calls | Reading | Datagrams are parsed once under `confine_panic` first, and each message gets a task |
| Its TCP and TLS listeners only log a failed bind, and have no handshake timeout | Reading | Our own accept loops |
| A display name ends at the first `<`, even in quotes | Reading | Three characters are substituted in quoted names, and restored in the caller's name |
| It adds the first hop's transport to the remote target | Behind Kamailio, a refresh went over TLS to a UDP telephone | The target is reset to the Contact |
| It encodes `%` again in a URI's user | A test with `%2B` | None: only echoed From, To and Contact users have it, and dialogs match on tags |

The Kamailio case first passed over TLS for the wrong reason. The telephone's BYE went to a port with no TLS listener, and the 10 s session timer ended the call in time for the check.
The case now checks the reason, and a bridge without a listener names its registered connection in Contact.

## Jitter buffer and drift

| Option | Judgement |
| --- | --- |
| Pass each packet to the headset on arrival | No delay, but the line's jitter would spend the listeners' 60 ms deadline, which has no slack for it |
| The headset's `Playout` | It schedules 20 ms Opus frames by a shared clock, and RTP has neither |
| **Pull at the bridge's tick, from a buffer that is exact to the sample** | Chosen. The delay is one packet, the recent jitter and 4 ms |

The target is the second-highest of the half-second maxima of the transit time in the last 8 s. A transit time includes the clocks' offset, so drift needs no estimator: the playback rate steers to the target, by up to 0.5%.
A late packet still plays if only concealment has played since, and quiet packets are skipped to lower the delay again. In virtual time, two hours at ±500 ppm have no concealed or skipped sample.
Arrival times come from the kernel, so RTP sockets are read once for each block, and wake no thread.

The first baresip call was one-way. A socket with a wildcard address sends from 127.0.0.1, whatever loopback address its SDP names, and the source filter took it for a stray sender.

## Talking

The headset's own voice activation decides. Noise at -36 dBFS that starts with the call held the channel for 0.9 s. Starting the detector with the first packet would avoid that, but would cut a caller who speaks at once.
Telephones send a key for a fixed time, so the talk key is `*` to start and `#` to stop.

## CPU time

The first profile had 50 of 100 callers talking, and filled 95% of a core in a development build. Opus encoding took about 40%, as expected, but resampling took 20%.
`rubato` gives each call a 64 KB table, which a changing ratio sweeps in every block. One shared table in a 100-line filter replaced it; `rubato` is in the parent of the commit "Share the telephone resampler's coefficients among calls".

| µs for 20 ms, medians of three runs of the example `codec_cost` | Before | After |
| --- | --- | --- |
| G.711 receive, with the shared table | 20.9 | 6.3 |
| G.711 send | 5.8 | 6.3, and no filtering in silence |
| G.722 receive, and send | 29.4, 21.4 | 14.4, 18.4 |
| Opus receive, and send | 36.0, 43.5 | 21.8, 43.0 |
| Encoding a G.711 caller for the channel, in narrowband at complexity 1 | 129.9 | 39.9 |
| Decoding that caller | 19.3 | 14.0 |

SRTP adds 0.5 µs each way, and voice detection takes 11.5. For the encoder, narrowband PESQ on 24 s of G.711 speech, which itself scores 4.41:

| Channel encoder | PESQ | Encoding and decoding, relative |
| --- | --- | --- |
| Wideband, complexity 5 | 4.34 | 1 |
| Narrowband, complexity 5 | 4.40 | 0.59 |
| Narrowband, 3 | 4.40 | 0.48 |
| **Narrowband, 1** | 4.39 | 0.31 |

Wideband callers get complexity 1 too. At 5, fifty G.722 talkers among 100 calls filled 94% of a core in a development build, and speech was late. By `client-cpu.md`, it costs 0.11 of wideband PESQ.
That build then took 78%, in one run. The release build took 94 to 98% on a host whose CPUs waited 6 to 26 s in each 50 s run, and missed the delay target in two runs of three. A quiet run is still to be made.

The codecs and the detector set a floor of 51 µs for a call that talks half the time, and the bridge takes 111. The rest is spread thinly: the kernel has 12%, copies 7%, and the headset's DC filter 8%.
A headset that ran at 8 kHz would save about a third, but would be a second audio path.

## Wideband and Opus

A profile of 100 calls in Opus had over a quarter of the time in the line's encoder, and one in G.722 15%. Half of those calls hear only silence.

- After 200 ms of digital silence, a sender repeats its last payload, and encodes nothing.
- The line's Opus went from complexity 5 at 32 kbit/s (52 µs a frame, wideband PESQ 4.34) to 0 at 40 kbit/s (24 µs, 4.41). At 32 kbit/s, complexities 0 and 1 score 4.26.
- The DC filter no longer waits for a division, and the detector's peak count vectorizes. These were not measured alone.

`check_bridge_speed.py --case LOAD`, three alternating runs. The three loads ran at once, each on five cores, and the later build also ran beside a browser benchmark, which works against it.

| Load | Core, %: before; after | Added p95 to the telephone, ms | From it | Runs that pass |
| --- | --- | --- | --- | --- |
| G.711 (`dialogues`) | 63-70; 59-70 | 7-8; 6 | 32-44; 37-44 | 3; 3 |
| G.722 (`wideband`) | 83-90; 74, 80, 95 | 15-48; 6-41 | 40-51; 38-**56** | 2; 2 |
| Opus | 94-97; 77, 86, 95 | 60-280; 30-**56** | 94-285; 37-**52** | 0; 0 |

Only the gain in Opus exceeds the runs' spread: 94-97% of speech is heard each way (target 95), against 74-92%. In that load even two headsets, with no bridge between them, had a p95 of 89-97 ms against a median of 55,
so five cores are too few for the relays and the callers, and a run with the host to itself is still to be made. What remains is spread: SILK for the channel about 25%, the upsampler 7%, and voice detection about 10%.
A headset that ran at 16 kHz would need no resampling for either codec.

## The benchmark's own faults

With more than about 85 calls, control nodes refused the bridge's report as too large; only the benchmark had that many.
Its first measure of loss counted the windows in which the delay estimator found no peak, and gave 94% even between two headsets. The second compared levels with wideband speech, and so counted fricatives as lost on every telephone path.
