# An undo removed another dispatcher's later mute

- **Found by:** an independent test of the control API.
- **Symptom:** Two dispatchers muted one user. The undo of the first mute unmuted the user.
- **Cause:** A repeated mute alters no route, and only routes were compared.
- **Fix:** `find_repeated_operation` also reads the later mutes, unmutes and joins.
- **Rejected:** Advancing the user's version for a repeated mute would change how relays apply deltas.
- **Cost:** None.
- **Test:** `undo_conflicts_with_a_later_mute_or_join_that_repeats_the_change` in `crates/quayvox/tests/ctl/routing.rs`.
