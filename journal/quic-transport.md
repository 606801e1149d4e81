# Reliable transport: tuning QUIC for lossy Wi-Fi and for partitions

## Problem

A view must reach a headset within 150 ms at p99 over a link with 5% loss, a cut-off site must catch up within 1 s of the
heal, and each Wi-Fi datagram costs airtime. QUIC's defaults are tuned for bulk transfer over the internet.

We use `quinn-proto` directly, with no async runtime. One UDP port can then carry both QUIC and voice, a load test can run
thousands of headsets on a few threads, and the transport can be tested in virtual time. All figures below come from
`cargo test -p quayvox-transport --test quic -- --nocapture`, on a simulated reference link (median 2 ms, p99 8 ms, 1% late by
20-60 ms, 5% loss each way). Each row changes one setting and leaves the others as adopted.

## Options

| Setting | Measure | Without | With |
| --- | --- | --- | --- |
| Peer's ACK delay 5 ms, not 25 ms | 300-byte message, p99 / p99.9 | 46.8 / 107.4 ms | 27.0 / 51.7 ms |
| | Datagrams per message | 2.66 | 2.68 |
| Initial RTT 40 ms, not 333 ms | Handshake, p99 / p99.9 | 1.0 / 2.0 s | 152 / 253 ms |
| Congestion window of at least 32 KiB | 5,000-byte message, p50 / p99 | 7.1 / 31.8 ms | 4.5 / 27.1 ms |
| | Datagrams per message | 11.2 | 12.2 |
| A probe at least every 200 ms | Worst delay after outages of 1 to 14 s | 10.6 s | 232 ms |
| Probes ignore the congestion window | The same | 12.0 s | 232 ms |

All five are adopted. The last two work only together: QUIC doubles its probe timeout without bound, and a ping of our own
cannot leave while the window is full of lost packets.

**A misleading first test.** It used one outage of 13 s, and measured 449 ms without the probes, so they looked
unnecessary. A backed-off probe happened to fall just after that outage. Sweeping the length showed the real figure.

**The probes fed a storm.** With 1,000 relays on congested links, each idle trunk sent ten QUIC datagrams a second. Once the
round trip passes 200 ms, a probe is always in flight, which is itself the condition for the next. The interval is now at least
four round trips: in the minute after one message over a 600 ms round trip, 39 datagrams where there were 607.

## Large changes over the WAN

A roster of 9,000 moves has about 300 kB, and took over a second to acknowledge. Loss and reordering held the window at
its minimum. One such message, over a round trip of 30 ms with 0.1% loss and the jitter above, 21 times:

| Minimum window | Packets of reordering that count as loss | Median | Maximum |
| --- | --- | --- | --- |
| 32 KiB | 3 | 378 ms | 416 ms |
| 32 KiB | 1,000 | 326 ms | 358 ms |
| **32 Mbit/s times the best round trip, 32 to 128 KiB** | **3** | 144 ms | 173 ms |
| The same | 1,000 | 113 ms | 143 ms |

We expected reordering to be the main cause, and it was not, so QUIC's threshold stays. The window is unchanged on Wi-Fi. The
cost is that a connection does not back off below it on a thin WAN link; that was not measured.

## Other decisions

- **Idle connections.** State machines have their own heartbeats, so QUIC only has to free dead connections. Each end
  pings after 15 s in which nothing arrived: 384 datagrams per idle hour with 5% loss. A handshake takes 7. Replacing
  quinn's idle timer also means that any timer of quinn implies work in progress, which is what starts the probes.
- **`Connected` waits for the server's confirmation.** A TLS 1.3 client finishes before the server has checked its
  certificate, so an expired headset would see a connection that opens and closes with no reason. The wait costs one round
  trip, and turns the refusal into `ConnectFailed` with its cause.
- **Roaming.** QUIC migrates only when the client sends, and an idle client does not know that a NAT has rebound it. The
  relay's forwarder sees the new address in the next voice heartbeat, and redirects the QUIC connection to it.
- **Restart.** The stateless reset key derives from the node's private key, so a restarted process resets its
  predecessor's connections at their first packet.

## Finding a relay that has returned

An unanswered handshake was repeated after 0.12, 0.36, 0.84 and 1.8 s, timed out at 3 s, and was followed by a retry delay of 0.25 to 0.75 s.
So a site's only relay could run for two seconds before a headset tried it. With 120 headsets, 5% loss and eight outages of 0.1 to 4.6 s
in each run, the longest gap beyond the outage was:

| Design | Longest gap of each run, ms |
| --- | --- |
| Before | 1,940, 4,200, 2,520 |
| An unanswered handshake sends a probe every 200 ms | 1,180 |
| Also a retry delay of 100 ms while no session is live | 800, 880, 660 |

Resending the first datagram unchanged would inflate the round-trip estimate, and restarting the attempt would lose its place in the
accept queue. A probe has a new packet number, and costs 48 kbit/s per headset while a relay is down. We attribute the remaining tail to
lost handshake packets.
