# Browser voice

## Problem

A dispatcher could see everything and say nothing. A browser has no UDP socket, files or threads, accepts no private CA for WebTransport,
and its audio stack alone takes about 70 ms. It must still keep every promise, with no second copy of the gate, the buffer or the repair.

Figures are from `tools/voice_benchmark.py`: Chromium 156 with echo cancellation, PulseAudio null devices, and a shared 32-core host.
The reference link has 5% loss, a median delay of 2 ms, and 1% of packets 20 to 60 ms late. Each client has its own.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Shell | The C library's wrapper, moved to `client-core` as `HostedClient` | A sample clock in JavaScript: a second copy |
| Port | The relay's own. Nine BPF instructions in the QUIC branch steer by connection id, so voice datagrams run none | A second port: a new topology field, firewall rule and upgrade step |
| Gateway to relay | One connected local socket for each tunnel | A queue into the forwarders: a branch on the hot path |
| Certificate | Derived from the relay's key and the date, with a deterministic Ed25519 signature that browsers ignore | A random one: a relay that restarts in a cut-off site could not tell browsers its hash. A stored one: another file that can be damaged |
| Admission | A tunnel is authenticated once the relay sends it a voice datagram; until then it has 8 s and small limits | A signed ticket: a second credential that the inner mutual TLS makes redundant |
| 1,200-byte datagrams | Two fragments | A stream: a second path, with head-of-line blocking |
| Worker to audio thread | A `MessagePort` | `SharedArrayBuffer`: needs cross-origin isolation, and Android's WebView lacks it. Not measured |

Steering assumes that a browser's source connection id is not 8 bytes long. Chromium and Firefox ESR both carried speech each way; Safari is not tested.

## Does WebTransport's congestion control queue speech?

No. The gateway has a fixed window, so only the browser's uplink is in question. The engine's median round trip while speech ran:

| Link | Browser | Native |
| --- | --- | --- |
| Reference | 6.1 to 6.8 ms | 4.9 to 5.5 ms |
| 15% loss and 15 ms each way, the browser talking | 33.0 to 33.3 ms | 30.4 to 31.3 ms |

On the second link the native listener concealed 5 and 6 of 1,820 frames, at a p95 of 142 ms. So a data channel was not built. A link that is short of capacity was not tried.

## Each change's gain, on the reference link

| Change | Before | After |
| --- | --- | --- |
| A browser stamps no site, so every listener and relay gives it 150 ms | 41 of 664 frames concealed, at 78 ms (busier host) | 0 of 1,325, at 124 ms |
| The median of 50 readings of `outputLatency`, in place of the latest | 13, 7 and 7 of 1,670 concealed | 0, 0 and 0 |
| Add a share of `baseLatency` to that | None: p95 152.5 ms. All: 141 ms | Half: 145 to 148 ms. Three quarters was used, and [now all](worker-page.md#delay) |
| A Worker timer at the engine's deadline, beside the audio callbacks | 1, 0 and 0 concealed | 0, 0 and 0; removed |

The wrong guess was the last row: timers that run only every 10 ms seemed the obvious cause of concealment. With the timer alone, 4 and 18 frames were
concealed, and 8 and 0 without. The cause was the latency reading, which moved the delay limit by a few milliseconds ten times a second.

## Other findings

- A closed tab gave its safety-critical crew the member alarm, because the Worker ends with the page. The page now waits 200 ms in `pagehide` while the Worker announces its departure.
- A Worker loads only from the page's origin. If that control node is down, the page moves its session to the node that it follows.
- Chromium delays a page's WebTransport handshakes after failed ones, so the page dials freely only relays that a control node reaches. This comes from its known policy, and was not measured.
- A channel that appeared above the talk button moved it, and the console's pointer guard then discarded the next click. The button now has a fixed position.
- `opt-level = "s"` without LTO, except for the codec and the mixer, made the module 3.1 MB in place of 4.1. It takes about 4 core-minutes to build.
