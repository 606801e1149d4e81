# Codec mode, complexity, and FEC against redundancy

## Problem

Framing and lookahead take 26.5 ms of the 60 ms deadline. CELT would return 4 ms to the network.
Separately, a lost frame can be recovered from Opus in-band FEC or from a whole copy in the next
datagram.

## Method

`tools/compare_audio_options.py` codes 103 s of recorded speech (two speakers, 34 s three times),
drops packets independently with one seed, and averages wideband PESQ over 8 s segments. The 0.1%
column rests on about five lost frames. 9.75% is the loss of two 5% legs with no repair.

| Option | Bytes per packet | 0% | 0.1% | 1% | 5% | 9.75% |
| --- | --- | --- | --- | --- | --- | --- |
| SILK 24 kbit/s, complexity 9 | 59 | 4.39 | 4.37 | 3.97 | 2.94 | 2.29 |
| **SILK 24 kbit/s, complexity 5** | 59 | 4.38 | 4.36 | 3.98 | 2.95 | 2.30 |
| SILK 16 kbit/s | 39 | 4.24 | 4.23 | 3.87 | 2.88 | 2.25 |
| CELT 24 kbit/s | 61 | 4.14 | 4.13 | 3.76 | 2.75 | 2.11 |
| CELT 32 kbit/s | 81 | 4.32 | 4.31 | 3.91 | 2.82 | 2.14 |
| CELT 40 kbit/s | 101 | 4.46 | 4.45 | 3.98 | 2.84 | 2.16 |
| SILK 24 kbit/s with FEC | 59 | 4.24 | 4.24 | 4.18 | 3.94 | 3.64 |
| SILK 40 kbit/s with FEC | 99 | 4.41 | 4.41 | 4.40 | 4.25 | 4.02 |
| SILK 24 kbit/s with the previous frame | 118 | 4.39 | 4.39 | 4.39 | 4.29 | 4.11 |

All rows but the second use complexity 9. CPU time to encode and decode 34.4 s, three alternating
runs on a shared machine: complexity 9, 0.51, 0.56 and 0.48 s; complexity 5, 0.38, 0.38 and 0.34 s;
CELT, 0.23, 0.20 and 0.20 s.

## Decisions

- **SILK.** At equal size CELT loses 0.25, which is about what concealing 0.6% of the frames costs.
  Its 4 ms can pay for that only where more frames than that are late. CELT passes SILK at 40 kbit/s,
  for 70% more bytes in every copy on Wi-Fi. `CodecMode::Celt` stays in the `audio` crate. The
  engine has no switch for it, because every talker and listener must agree on the lookahead.
- **Complexity 5.** The first guess was 9, libopus's default. It costs 40% more CPU for 0.01.
  `client-cpu.md` has the lower settings.
- **Redundancy, not FEC.** FEC at the same bitrate costs 0.15 on every frame, lost or not, which
  alone exceeds the allowance of 0.1 for the whole network. At 40 kbit/s it nearly equals redundancy
  with fewer bytes, but the talker decides for all listeners and hops, and a relay that never decodes
  cannot use it to repair the uplink. Redundancy is switched per hop, and is free on a clean link.
  Both arrive one frame late, so neither replaces NACKs on site.
- **Wideband is forced,** which keeps libopus in SILK mode. The recordings are wideband too, so
  they say nothing about a wider band.
