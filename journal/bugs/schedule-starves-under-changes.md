# Concurrent changes starved a schedule

- **Found by:** an independent test of the control API.
- **Symptom:** Under 44 unrelated joins a second, 2,000 scheduled moves, and a mute behind them, waited until the joins
  ended.
- **Cause:** Any change to one of its users between preparation and commit rejected the run. The retry would have
  overwritten that change anyway.
- **Fix:** From rules version 3, a run conflicts only if a later change makes its preparation wrong: one of its names
  has changed, a user has left the channel that a batch moves them from, or it may now need a confirmation. Retries are
  logged as warnings.
- **Rejected:** `SameMembership` alone still starves mutes, site changes and channel removals. With no base version, a
  name could pass to another entity unnoticed. Running later schedules first would reorder them.
- **Cost:** Continuous renames of a schedule's own users or channels still delay it.
- **Test:** `run_commits_despite_concurrent_changes_to_its_users_and_channels`,
  `run_is_prepared_again_after_a_concurrent_change_to_its_names` in `crates/control-server/src/scheduler/tests.rs`.
