# Searching for a running relay

**Found by** independent tests of voice and of devices. A fallback stalls on a dead relay or waits for a stopped one, and a missed
undrain or a one-way first link blocks reconnection. These four bugs are open.

**Attempt.** The commit "Search for a running relay while no session answers" probes every known relay while no session answers. It has
tests and a journal file for each bug. The next commit reverts it, for two reasons:

- `overloaded_relays_still_repair_priority_speech` fell to 99.17% on seed 2, against 99.5%. The cause is not traced. An earlier form
  passed, before `has_undecided_relay` and the lasting `is_relay_dead` mark, so an overloaded relay may be taken for dead. Without
  the change, seeds 3 and 4 miss that limit too (99.44% and 98.62%), so a comparison needs many seeds.
- With a stopped relay, one run on busy CPUs still had a gap of 1.68 s.

**Tests.** The four cases are expected failures in `testing/processes`.
