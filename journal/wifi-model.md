# Modelling shared Wi-Fi and full lines

**Problem.** The link model had loss and delay but no capacity, so repair cost nothing. Two earlier studies each had an
802.11 model: one with a single collision domain, A-MPDUs and a bulk upload, and one with hidden stations but neither of those.
Scenarios need every combination, in the simulator and on real processes.

## One event-driven model

We generalized the hidden-station model, because the other cannot express overlapping frames. It visited every node at each of
about nine events per datagram. Carrier sense and the NAV are now kept per hidden group, and events visit only the nodes that
have a frame or backoff slots. Keeping both models was rejected: two sets of retry and TXOP rules would drift apart.

Plain forwarding for 60 s (`testing/harness/tests/wifi_model/traffic.rs`), one seed, as on-time share and uplink loss in percent:

| Cell | Earlier model | First version | Adopted |
| --- | --- | --- | --- |
| 96 crew headsets | 99.58, 0.48 | 99.56, 0.49 | 99.65, 0.37 |
| 112 (ns-3 in the earlier study: 95.2, 5.2) | 95.06, 5.18 | 94.28, 6.06 | 95.08, 5.24 |
| 128 | 0.15, 19.2 | **62.7**, 26.1 | 0.60, 22.5 |
| 36 with dispatch | 96.0, 0.20 | 97.5, 0.50 | 97.7, 0.25 |
| 40 with dispatch | 53.9, 0.45 | 56.2, 1.14 | 57.5, 0.77 |
| 44 with dispatch, video category and A-MPDUs | 99.69, 0.08 | 99.24, 0.12 | 99.61, 0.10 |
| 56 beside a bulk upload | 99.20, 0.82 | 98.99, 1.03 | 99.12, 0.87 |
| 48 in 4 hidden groups | 87.8, 12.5 | 87.7, 12.5 | 87.7, 12.5 |

The first version passed every capacity check, and we took it for equivalent. Only a point past the knee showed otherwise.
Headsets deferred to the NAV of a corrupted frame and the access point did not, so the downlink won contention and never
collapsed. Now, without hidden groups, headsets set their NAV from acknowledgements only, as the earlier model implied. With
hidden groups they also set it from data, as in the model that matched ns-3's signatures. That difference is a calibration, not physics.

Against the single-domain model this one takes 2 to 2.7 times the CPU time, about 1 µs per datagram; against the hidden-station
model, 0.3 to 0.6 times. Its airtime includes SIFS but not the wait before a retry within a TXOP, so it reads up to 3 points lower than the first's.

## Against ns-3

`make acceptance-wifi` sends the same traffic through ns-3 3.37 in lockstep. One seed; capacities are headsets at 99% on time
over 10 s, in steps of 2, and losses are over 30 s.

| Case | Model | ns-3 | ns-3 with its default TXOP limits |
| --- | --- | --- | --- |
| Crews | 102 | 102 | At least 100; stopped |
| With dispatch | 34 | 34 | 36 |
| The same: video / best-effort category | 36 / 24 | 36 / 24 | 36 / 24 |
| The same: MCS 1 / MCS 7 | 24 / 46 | 24 / 44 | 24 / 44 |
| The same beside a bulk upload | 24 | 26 | **28** |
| Uplink loss in 4 hidden groups: 24 / 40 / 64 headsets, % | 1.8 / 9.2 / 24.4 | 2.2 / 9.0 / 24.2 | 2.0 / 9.2 / 25.2 |
| Uplink loss in 2 hidden groups: 40 headsets, % | 5.2 | 5.1 | 5.1 |

The first run, in the last column, missed the 10% limit beside an upload. ns-3's voice TXOP is 2,080 µs and the model's 1,504,
so its access point yielded to the upload less often. The check now gives ns-3 the model's limits; the model was not changed.
An access point with the longer limit carries a few more headsets than the model says.

Not checked against ns-3: voice A-MPDUs, mixed rates, power save, and an upload among hidden groups.

## On real processes

A cell's headsets share a thread, which runs the model on datagrams' own timestamps. Their timers must run in time order too: in
index order, frames would reach the medium at the same polling instant, and collide. With 400 headsets in cells of 20 on a busy
host (an invalid run), mean airtime was 39.3%, against 37.0% in the simulator.

## Lines between sites

A tail-drop queue needs only the time at which it is empty. That is one atomic word, which the proxy and the headset threads
share. Machines cannot share it, so `loadtest` refuses `capacity_mbit_s` with several workers.

The simulator's QUIC sent a message of any size as one packet, which a queue would drop whole or stall behind. It now sends 1,200-byte
packets under the real transport's minimum window. A batch of 6,500 joins then takes 79 ms to take effect on an unlimited line, and
5.5 s at 2 Mbit/s.

## Workload

- A burst started exactly when its predecessor ended, so a group kept its frame phases for a whole run, and bursts that started
  together collided throughout. Each now waits up to 20 ms. That cost a group with no spare talker too much time (97.8% of its
  share, against a limit of 98%), so there the wait is up to 1 ms.
- Priority channels made runs invalid: 169 of 1,692 tones disagreed with the record, because ducking takes a tone to the
  detector's threshold. Ducked tones are no longer compared.
- Random clusters first combined an upload with hidden groups. Two seeds failed liveness with no fault in progress: the upload
  starves whoever cannot hear it, as in ns-3 (62% uplink loss). No product can pass that, so the two are drawn apart.
