# A superseded held-back move won over the later one

- **Found by:** an independent test of the operator's tools.
- **Symptom:** Two scheduled rosters moved Anna out of a lift in use, to Gang 1 and then to Gang 2. Both moves were held
  back. Confirming them in order left her in Gang 1, and the second move left the list.
- **Cause:** Each run ignored the operations that earlier runs held back, so both moves started from the lift.
- **Fix:** A run marks the held-back operations that it supersedes in the earlier schedules' reports, in its own log
  entry, and they are listed as skipped. A roster supersedes those of each user with a valid row, even one that changes
  nothing; a batch's move supersedes a departure from the same channel. If the earlier schedule is confirmed while the
  run is in flight, the run is prepared again.
- **Second fix:** A roster that applied at once superseded nothing, nor did a batch's leave with a join. Both now do; the
  roster's marks are in its request, so they commit with it even if it changes no route. Such requests can be concurrent,
  and each replaced the whole report, so the state now appends their marks.
- **Rejected:** With the marks in the later schedule's report, its dismissal would bring the old move back. Listing every
  operation that no longer applies as skipped would raise a problem after each move made by hand.
- **Cost and limits:** Optional fields in the log entry and in the schedule's result. A control node of 0.2.0 ignores them, and
  still offers the old move. A row that changes nothing [needs confirmation](edited-export-cancels-held-back-moves.md) to supersede a move at once.
  An author who may not make the earlier move supersedes nothing, nor does a roster that was previewed before the earlier run.
  A confirmation that is in flight when the run commits still applies.
- **Tests:** `later_roster_supersedes_the_held_back_moves_of_its_users` and the six tests after it in
  `crates/control-server/src/scheduler/tests.rs`; `roster_that_applies_at_once_supersedes_the_held_back_moves_of_its_users`.
