# The allocator

**Problem.** `malloc` and `free` were the leading symbols of the control nodes' threads, and a fifth of a move's cost on a relay. glibc also kept the peak of each burst, so three callers
ran `malloc_trim`, and three others had to turn it off.

One machine of 32 vCPUs, three runs of each in turn: `tools/control_benchmark.py` with 90,000 users, and `quayvox-bench capacity --levels 5500 --servers relay-xdp-receive --moves-per-second 200`.
The host withheld CPU time in glibc's first run. mimalloc ran with `mi_collect` in place of each `malloc_trim`.

| | glibc | mimalloc |
| --- | --- | --- |
| Import, s | 2.45, 2.08, 2.12 | 1.70, 1.68, 1.72 |
| A roster that moves everyone, s | 1.30-1.58 | 0.94-1.17 |
| The slowest mute during it, ms | 160-284 | 95-168 |
| Changes a second to a large channel | 3,917-5,129 | 5,848-6,393 |
| Restart of a control node, s | 1.22-1.32 | 1.07-1.13 |
| Its peak memory, MB | 405, 439, 420 | 447, 443, 432 |
| Relay, µs per pair | 5.08, 3.88, 4.33 | 4.22, 4.22, 4.07 |
| A move on a coordinator, µs | 466, 234, 491 | 234, 246, 272 |
| A new session, ms | 1.10, 0.97, 1.02 | 1.04, 1.04, 1.05 |

**Wrong guess:** we expected the relay's move and session to fall by a tenth. On a quiet host they did not change.

Without any explicit collection, the control node's peak depends on mimalloc's purge delay. One run each, of a development build on a busy machine:

| Purge delay | Peak, MB | Import, s |
| --- | --- | --- |
| 1 s, the default | 511 | 3.0 |
| **10 ms, for control nodes only** | 410 | 3.0 |
| None | 400 | 4.9 |

All explicit trimming is deleted. Transparent huge pages are off, because they would round each thread's memory up to 2 MB. The C library keeps its host's allocator.
