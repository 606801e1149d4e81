# A scheduled roster moved or created the wrong person

- **Found by:** an independent test of rights and rosters, and an independent test of the console.
- **Symptom:** After a number was changed or reused, a row moved its new owner or created a duplicate. A new namesake
  followed the other's rename, and a removed one was created again.
- **Cause:** A row was bound by its name, although its number decides.
- **Fix:** Name and number are bound together, as the preview reads them, and both are rewritten at the run. A row for a
  new person whose number has gone to someone else is skipped.
- **Cost:** A roster that release 0.2.0 stored has no binding for its numbers. Its rows follow a name only if that user
  has the row's number, or none.
- **Test:** `roster_row_keeps_its_person`, `roster_does_not_create_a_removed_namesake_again` in
  `crates/control-server/src/scheduler/tests.rs`.
