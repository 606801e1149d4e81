# The relay's audio path

## Problem

A datagram costs 3-4 µs in the kernel and under 0.2 µs to seal, so the relay's own logic should be negligible. It must
also keep a crew's frame from waiting behind a 500-listener fan-out, and gate every copy by the snapshot of the moment
at which it is sent.

## Design

Queues hold frame handles per session, and a datagram is built only when the socket takes it. That one choice gives
shared datagrams, interleaving between traffic classes, the gate at send time, and memory bounded by the session count.
A queue of sealed datagrams gives none of these, so it was not built.

A crew's sessions go to one forwarder, and all trunks to forwarder 0. Trunks spread over forwarders would need peer
health and ingress choice replicated in each; that was not built, so its gain is unknown.

## The cost is cache misses

The guess that the logic would be negligible was wrong. In the first profile of the teams benchmark (63,000 pairs/s),
user space took 29% of worker CPU, spread over functions that do almost no arithmetic: the kernel's network code evicts
the relay's data between two uses.

The table has the time inside `handle_datagram` and `poll_transmit`, from a temporary timer in the relay's test network:
2,500 sessions, crews of 4, 400 talkers, 2 MiB of unrelated writes each millisecond, development profile, four
alternating runs.

| Version | ns per pair |
| --- | --- |
| Before | 2,705, 2,442, 2,402, 2,340 |
| Reuse the talker's gate verdict until the revision changes (`df44923`) | 2,168, 2,553, 2,034, 2,421 |
| Also prefetch the session, about 20 cache lines (`66893fa`) | 1,378, 1,398, 1,434, 1,229 |

Prefetching saves 40%. The verdict cache is within the noise, and was worse in two of four runs; it stays because the
profile put its lookups at 3.5% of the process, and they grow with the snapshot. Neither change was measured by itself
on real sockets, where runs differ by about 1 µs in 12.

Two later steps followed the profile, where the frame cache's lookup and stale NACK timers took 4.7% of a worker. Both now read
small dense tables (`1ad7a05`); that step was not measured by itself. Prefetching only the half of a session that a datagram
uses (`79e712b`) gave 13.8, 11.9 and 13.6 µs per team pair, against 13.4, 13.2 and 14.6 in alternating runs, which is within the noise.

## Prefetching a batch

A dependent load takes 225 to 470 ns on this virtual machine, once a few megabytes are in use. Prefetching one datagram ahead
still waited for each TLB miss in turn. The worker now prefetches 16 datagrams at a time, in stages: sessions, then streams
and channels, then listeners (`6af0409`, `85fbba5`). We expected a large gain. Teams cost 12.2, 13.3 and 12.1 µs per pair,
against 13.4, 12.4 and 12.7 with no batch prefetch in alternating runs: about 0.3 µs, within the noise. Its gain at
saturation, where batches are larger, was not isolated. Huge pages gave 596,000 against 475,000 pairs per second in one series,
and 938,000 against 1,051,000 in another, so they stay off.

## When a revision applies

Applying before the disk write could let a restarted relay issue a view older than one that it has issued. Applying
only after it lets a full disk block a mute. The relay waits for the write for at most 25 ms. This was chosen by
reasoning; `a_mute_takes_effect_on_a_stalled_or_full_disk` tests it.
