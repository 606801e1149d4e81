# One held-back move failed the whole of a later batch

- **Found by:** an independent test of the operator's tools.
- **Symptom:** Anna's move to Gang 1 was held back. A later batch that moved her and Cy on from Gang 1 failed, so Cy stayed.
- **Cause:** A run ignored the operations that earlier runs held back, and an invalid batch is not split.
- **Fix:** If a batch is valid only after such operations, the run stores their schedules as prerequisites, holds back the
  steps that cannot apply yet, and applies the rest. Its confirmation is a conflict that names the schedule to confirm first.
- **Rejected:** Holding back steps of valid batches too would let one forgotten schedule delay all later ones.
- **Cost and limits:** One optional field in the report. Dismissing a prerequisite takes the dependent steps off the list. A
  batch that is invalid both now and after all held-back operations still fails whole.
- **Tests:** `batch_holds_back_only_what_depends_on_an_earlier_held_back_move`,
  `batch_fails_whole_if_no_held_back_move_makes_it_valid` in `crates/control-server/src/scheduler/tests.rs`.
