# A queued talk mode passed to the next holder

**Found by** an independent test of the fix of [unheld-talk-mode-passes-to-holder](unheld-talk-mode-passes-to-holder.md).

**Symptom.** With input latency, a `mode` just before the badge on a vacant device applied to the new holder.

**Cause.** The sign-in overtook the queued command, which then seemed to follow the badge.

**Fix.** A badge on a signed-out device executes the queue first, as one that locks it does.

**Cost and limits.** None: such a device sends no audio.

**Tests.** `pooled_devices/queued-mode-passes-to-holder` in `testing/processes`.
