# A concurrent join let an unconfirmed mute into a lift

- **Found by:** an independent test of the control API.
- **Symptom:** A move to a safety-critical channel in use got version N, and an unconfirmed mute of that user N+1.
- **Cause:** Risks were checked only before the proposal.
- **Fix:** An unconfirmed entry, or a schedule's run, lists the safety-critical channels in which its losses were found
  harmless. From rules version 3, a loss in any other is a conflict when the entry applies.
- **Rejected:** A base version would make unrelated changes conflict. A 428 would invite a retry with a key whose result
  is already committed. Schedules at first compared the later operations by kind, which missed an unmute.
- **Cost:** The race gives 409 even if the channel is idle. Whether a channel is in use is still judged before the
  proposal, because presence is not replicated.
- **Test:** `unconfirmed_mute_never_commits_after_a_concurrent_join_to_a_lift` in `crates/quayvox/tests/ctl/routing.rs`.
