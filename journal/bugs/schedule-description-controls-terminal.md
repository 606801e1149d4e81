# A schedule's description could control the terminal

**Found by** a review of the code. `ctl schedule list` printed its escape sequences and line breaks.

**Cause.** Unlike names, a description may hold control characters.

**Fix.** `ctl` prints each as a space.

**Test.** `a_description_cannot_control_the_terminal` in `crates/quayvox/src/commands/ctl/schedules.rs`.
