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
