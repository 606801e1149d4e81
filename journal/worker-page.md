# The worker's page

## Problem

A worker had nothing to carry. The console's voice needed a dispatcher's account, a control node to load from, to certify a key at each start and to list the
relays' certificate hashes, and UDP. A phone may have none of those: it must not reach the API at all, and must start again while nodes are down.

## Decisions

Only the chosen options were built, unless a figure says otherwise.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who serves it | Each relay, on the TCP port of its own address. The origin follows from the topology | A control node: puts the API within a guest's reach. A configured origin for each relay: a new field to distribute, with the same information |
| WebTransport's hashes | The page asks each relay, `GET /gateway`. The answer also shows that the relay runs, which Chromium's handshake penalty makes necessary | A list from a control node or from storage: stale after 8 days, or with the control nodes down |
| The key | A non-extractable Web Crypto key. rustls signs synchronously, so a second Worker signs while the first waits on a `SharedArrayBuffer` | A key in the module, wrapped by a non-extractable AES key: any script could still unwrap it. A short-lived TLS key beside a non-extractable one: it must be stored for a start with no control node |
| Renewal | The headset's signed check, posted to a relay over HTTPS, for the same key | The QUIC connection: a revoked or expired page has none, so it could never learn why, and its thread-based worker cannot run in a browser |
| Blocked UDP | A WebSocket to the same relay, with the same fragments and limits. Each end drops what has queued for about 200 ms | TURN: another server, and WebRTC's stack for nothing else |
| A closed page | Lost. Only **Turn voice off** is a planned departure | The console's departure at `pagehide`: a phone also fires that event when it discards a page |
| A headset's button | Click to start and to stop, for at most 30 s. Only "play" starts | A toggle on either action: unplugging a headset reports "pause", which would open the microphone |
| Updates | Each version has a cache of its own. The oldest answers, and a navigation deletes all but the newest | Activating a waiting service worker at the page's start. It was built first: Chromium took over 3 s to activate it, by when the old page was loading its Worker, and one run in two hung |
| Revocation | Two refused checks in a row, with no link. The key is kept | One refusal: a relay that was itself removed gets the same answer |

The engine's status lists only alerts that a relay has reported. The page first used that list for its own emergency, so one that was raised with no link showed nothing. `own_emergency` now has it, with whether it is delivered.

A browser without cross-origin isolation, such as Android's WebView, is refused before its token is spent. A second, weaker key store for it would have tied the enrolment to a QR scanner's built-in browser.

## Delay

`tools/voice_benchmark.py --only page tcp --duration-s 15 --repeat-count 1`, three alternating runs on an idle host of 32 vCPUs. The link is that of [browser voice](browser-voice.md), with 5% loss each way.

| | p95 to the Linux headset, ms | p95 to the page, ms | Concealed to the page, of 810 frames |
| --- | --- | --- | --- |
| Three quarters of `baseLatency` counted as output latency | 114.9, 114.0, 115.1 | 145.2, 144.4, 145.0 | 0, 0, 0 |
| All of it (used) | 124.1, 117.1, 119.6 | 141.7, 141.2, 143.1 | 0, 0, 0 |
| The same over TCP, which loses 5% too | 121.4, 113.2, 124.0 | 251.3, 141.6, 228.1 | 23, 5, 35 |

The page's playout uses all the time that the deadline leaves, so its delay is set by how well it knows its own output latency. The extra quarter buys 3 ms of margin, and cost no frame.
The setting is not on the path to the Linux headset, whose p95 was 122 and 123 ms with three quarters on a busy host. Why TCP suffers only towards the page was not investigated.

## Size

The voice module is 3.7 MB. gzip at level 9 makes 1.39 MB of it, which left no room for the scripts or for growth. Brotli makes 1.19 MB at level 5 (0.15 s), 1.16 at 9 (0.5 s), 1.07 at 10 (4.5 s) and 1.03 at 11 (8.7 s).
A relay compresses it once, at level 9, on the first request. The page waits for its service worker's copy before it starts its Worker, so the module is downloaded once. With TLS and IP headers, a first load is 1.38 to 1.39 MB.

## Other findings

- Firefox ESR enrolled, signed its handshakes and played speech in one manual run. It has no test.
- A browser that only clicked through a certificate warning has no service worker, and reached only the relay that served it. The menu says so.
- Browsers refuse port 10,080, which a local cluster drew in one run. Its range now starts above it.
