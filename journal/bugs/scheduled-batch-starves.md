# A large scheduled roster with site changes starved

- **Found by:** an independent test of rights and rosters.
- **Symptom:** 9,000 rows that also changed home sites stayed pending under 22 unrelated joins a second. So did a batch
  with one held-back move.
- **Cause:** `update_user` conflicted with any edit of its user, and the long preparation made such an edit almost
  certain.
- **Fix:** That of [schedule-starves-under-changes](schedule-starves-under-changes.md).
- **Cost:** None further.
- **Test:** `run_commits_despite_concurrent_changes_to_its_users_and_channels` in
  `crates/control-server/src/scheduler/tests.rs`.
