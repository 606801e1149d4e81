# Journal

One file for each key design decision: the problem, each option with its numbers, and what failed. Entries describe the code when they
were written; the [manual](../docs) describes it now. [bugs/](bugs) has notes on single bugs, each named after its symptom.

## Routes and the control group

- [The gate rule](gate.md)
- [Snapshot structure](snapshot-structure.md)
- [Limits on the size of routes](size-limits.md)
- [Making a right that was taken away stay away](rights.md)
- [When a change is in effect](in-effect.md)
- [Signed revisions](signed-revisions.md)
- [What the control group replicates](control-state.md)
- [Election timing](control-elections.md)
- [Recovery of control nodes from old and empty disks](control-recovery.md)
- [The relays' encrypted copy of accounts and schedules](relay-copy.md)
- [Ids in schedules, undo and playback](stored-ids.md)
- [Resuming after a power cut while a relay is dead](resume-without-relays.md)
- [Control nodes that serve badly, and rebuilding the group](control-rebuild.md)
- [A restore as an ordinary change](live-restore.md)
- [Large transfers on a slow line](bulk-transfers.md)
- [A large change that stops no small one](large-changes.md)
- [The allocator](allocator.md)
- [One node's wrong clock](cluster-time.md)
- [What "healthy" means](cluster-health.md)
- [Calls and patches as routes](calls-and-patches.md)
- [Emergency alerts as merged state](emergency-alerts.md)
- [Rotating the certificate authority](ca-rotation.md)
- [Advisories in the dependencies of `raft`](raft-advisories.md)

## API, rosters and console

- [Serving the API beside Raft](api-server.md)
- [Sign-in through an OpenID provider](openid-sign-in.md)
- [90 days of quality and usage](operations-history.md)
- [Client retries and outcomes](api-client.md)
- [Confirmation by effect](confirmation.md)
- [What a roster means](rosters.md)
- [A roster during a shift change](roster-conflicts.md)
- [People from an HR export and from SCIM](user-sync.md)
- [Employee numbers and shared names](employee-numbers.md)
- [Clicks on lists that change](console-pointer.md)
- [Rendering the board](console-rendering.md)
- [Ending a session, and surviving a control node](console-sessions.md)
- [Browser voice](browser-voice.md)
- [The worker's page](worker-page.md)
- [Facts that the log does not store](derived-audit-facts.md)

## Relays

- [The relay's audio path](relay-forwarding.md)
- [When a worker wakes](relay-batching.md)
- [The relay's send path](relay-send-path.md)
- [Which CPU a relay's threads use](relay-threads.md)
- [Real-time priority](real-time-priority.md)
- [Saturation and overload](relay-overload.md)
- [Overloads that sustained themselves](relay-feedback.md)
- [One load level, and overload in the simulator](load-level.md)
- [Background traffic at 1,000 relays](relay-scale.md)
- [Active relays and spares](spare-relays.md)
- [Rooms](rooms.md)
- [Which relays get a frame](trunk-interest.md)
- [The talker limit, and duplicate credentials](talker-limit.md)
- [Thousands of handshakes at once](connection-storm.md)
- [A relay that restarts behind its headsets](relay-rollback.md)
- [Renewal and discovery through relays](renewal-through-relays.md)
- [Capabilities, and guests](capabilities-and-guests.md)
- [Why a stall of 180 ms gave gaps of 600 ms](host-stall.md)
- [Confining bad input and side output](fault-confinement.md)
- [The relay's fast path](relay-fast-path.md)
- [A standby covers the primary's stalls](hedging.md)

## Links and loss repair

- [Loss repair](loss-repair.md)
- [One repair controller for shared Wi-Fi](repair-controller.md)
- [The causes behind the repair controller's misses](repair-corrections.md)
- [Long lines and short outages](little-slack.md)
- [Slow sound devices, and parts of late frames](slow-devices.md)
- [Finding the capacity of a line between sites](line-capacity.md)
- [Clock offset between the ends of a link](link-clock.md)
- [Two links](two-links.md)
- [Reliable transport: tuning QUIC for lossy Wi-Fi and for partitions](quic-transport.md)
- [When a headset changes its primary relay](headset-failover.md)
- [A drain on shared access points](drain-on-cells.md)
- [Dormant sessions, or keys that relays pass on](failover-sessions-or-keys.md)
- [Failover with no handshake](dormant-sessions.md)
- [A slow line or a late headset, and the other slow failovers](fallback-line-test.md)
- [Whether the link or the CPU allows each missed target](capacity-limits.md)
- [Stale NAT entries](stale-nat-entries.md)

## Headsets and safety

- [Supervision of safety-critical channels](supervision.md)
- [A lost microphone or earpiece is a drop-out](device-faults.md)
- [Emergency voice](emergency-voice.md)
- [Evacuation](evacuation.md)
- [Mass emergencies](mass-emergencies.md)
- [An alert's location, and its escalation](alert-location-and-escalation.md)
- [Webhooks without a majority](webhooks.md)
- [Announcements](announcements.md)
- [An index and checkpoints for questions about the past](history-index.md)
- [The talk selection](talk-selection.md)
- [Requests from headsets, calls and the device lock](headset-requests.md)
- [False signals in a headset's first seconds](headset-start.md)
- [Pooled devices](pooled-devices.md)
- [Enrolling a rack](rack-enrolment.md)
- [Eight tones, and words](spoken-announcements.md)
- [Receipts](receipts.md)
- [One portable client core, and its C interface](portable-core.md)
- [Who is expected on a lift](lift-duty.md)

## Audio

- [Codec mode, complexity, and FEC against redundancy](codec.md)
- [Jitter buffer and playout](jitter-buffer.md)
- [A limiter and a resampler with no delay to spare](mixer.md)
- [Noise suppression, voice activation and gain control](microphone-processing.md)
- [Echo cancellation](echo-cancellation.md)
- [Every frame on time can still sound bad](speech-quality.md)
- [The client's sound path](sound-devices.md)
- [A pipe's buffers, and where a command applies](pipe-delay.md)
- [The client's CPU use](client-cpu.md)
- [Gain control that never raises noise](gain-control.md)

## Storage and operations

- [The disk: one redb file and a runtime record](disk.md)
- [Verifying stored data, and binding it to its cluster](stored-integrity.md)
- [What grows on disk, and where it stops](storage-growth.md)
- [Recording](recording.md)
- [A bridge's lines](bridge-lines.md)
- [One bridge at a time on a radio line](radio-leases.md)
- [Telephone calls: RTP, SIP and their cost](telephone-calls.md)
- [Following the installation page](installation.md)
- [Routine jobs at peak load](operations-under-load.md)
- [Replaying log entries of earlier releases](replay-rules.md)

## Testing and measurement

- [The simulator](simulator.md)
- [Modelling shared Wi-Fi and full lines](wifi-model.md)
- [One network under the scripted tests](test-networks.md)
- [Injecting faults into real processes](fault-injection.md)
- [Recording and checking 100 million pairs](harness-history.md)
- [Checking talker and delay from decoded audio](harness-tones.md)
- [Running thousands of real headsets on a few threads](load-generator.md)
- [The main job at full size](full-size-run.md)
- [What 1,000 real relays showed that the simulator did not](scale-on-real-processes.md)
- [A fair network path for the benchmark](relay-benchmark.md)
- [Independent check of the promises](independent-check.md)
- [Open bugs as expected failures in the Rust suites](expected-failures.md)
- [Verdicts on tests that were changed after a failure](changed-tests.md)
- [The baseline](baseline.md)
- [Measurements of 0.1.0](first-release-figures.md)
- [Measurements between 0.2.0 and 0.3.0](earlier-figures.md)
- [The time of `make test`](ci-time.md)

## Signalling and airtime

- [Delivering views on shared access points](view-delivery.md)
- [Handshakes and migrations yield to speech](handshake-airtime.md)
- [A crowded cell's requests as best effort](requests-as-best-effort.md)
- [Batches in a saturated cell](saturated-cell-batches.md)
- [Hidden talkers](hidden-talkers.md)
- [Group-addressed speech for a muster (not built)](group-addressed-muster.md)
- [Where the time and the airtime go in a shift change](shift-change-on-cells.md)
- [Evacuations on the control nodes, and the roll call](roll-call.md)
