# One network under the scripted tests

The control, relay and headset tests each had their own connection table, key derivation and queues, and they disagreed: the relay's
delivered messages on a closed connection, which the real transport never does.

| Option | Result |
| --- | --- |
| Run them on the simulator | Not built. These tests hold or drop one chosen message and use mock peers, and the simulator's random delays would change each test's timing |
| One `VirtualNetwork` for the state, with each fixture deciding what arrives when | Chosen. Delays, seeds and assertions are unchanged |

In the relay tests, the order within one millisecond changed: relays' datagrams, then messages by path, then headsets' datagrams.

Two fixtures stay apart. The QUIC tests exercise the real transport, which `VirtualNetwork` replaces. The harness's mock relay has no
connection table, only the harness's own timer queue and link model.
