# `ctl` printed terminal escapes from a schedule's description

**Found by** an independent test of schedules. `schedule list` passed them to the terminal.

**Cause.** Tables printed each cell as it was.

**Fix.** They replace control characters with spaces.

**Test.** `table_replaces_control_characters`.
