# A superseded move revived the move that depended on it

- **Found by:** an independent test of [the preceding fix](superseded-held-back-move-wins.md).
- **Symptom:** Schedules moved Anna out of a lift in use, back, and out again. After the third was confirmed, the second was
  offered again, and returned her to the lift.
- **Cause:** The third run superseded the first move, but not the second, which became valid once she had left.
- **Fix:** A held-back departure is also superseded if its membership was to come from a superseded move.
- **Tests:** `superseded_move_takes_its_dependent_moves_with_it` in `crates/control-server/src/scheduler/tests.rs`.
