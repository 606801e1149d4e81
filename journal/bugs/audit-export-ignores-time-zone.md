# `ctl audit --time-zone` exported the wrong period

- **Found by:** an independent test of rights and rosters.
- **Symptom:** The rows were in Danish time, but the period was in the host's zone.
- **Cause:** `--since` and `--until` were parsed before `--time-zone` was known.
- **Fix:** They are parsed in that zone.
- **Cost:** None.
- **Test:** `times_mean_the_zone_that_is_named` in `crates/quayvox/tests/ctl/routing.rs`.
