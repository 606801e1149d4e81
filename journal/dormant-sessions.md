# Failover with no handshake

## Problem

One relay's crash cost 20 to 60 ms. Anything more broke the promised second, or came close: 2.6 to 4.6 s when two of three relays crashed at a site of 6,000,
and 17 to 27 s when a site with safety-critical crews on shared access points lost both relays. A session was a handshake with one relay, so a failure started
thousands of them when airtime and CPU were scarcest. Because a wrong guess cost a handshake, the headset also waited for a long time before it guessed.
Whether a relay was usable was decided in five places, with three kinds of probe.

## Decision

A headset attaches in idle time to up to three further relays, and keeps those sessions dormant. [Session keys that relays pass on](failover-passed-keys.patch) were built too.
