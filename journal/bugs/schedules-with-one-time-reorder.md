# Schedules with one time ran in random order

- **Found by:** an independent test of the control API.
- **Symptom:** A join ran before the schedule that added its channel, and failed.
- **Cause:** Ties were broken by the id, which is a hash.
- **Fix:** The state gives each schedule a `sequence_number`, which orders both the runs and the list. The scheduler no
  longer sleeps between due schedules.
- **Rejected:** The creation time is no order: control nodes' clocks differ.
- **Cost:** One optional stored field. Schedules of release 0.2.0 run first, and in no defined order among themselves.
- **Test:** `schedules_with_one_time_run_in_the_order_of_their_creation` in `crates/quayvox/tests/ctl/routing.rs`.
