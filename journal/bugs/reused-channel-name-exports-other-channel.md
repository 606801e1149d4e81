# A reused channel name put another channel's speech into an export

**Found by** an independent test of [an earlier fix](released-undo-breaks-rename-history.md).

**Symptom.** An empty channel was removed. Two later ones were added under its name, and renamed. The export of one had the speech of the other.

**Cause.** Each change that equalled a removal's inverse counted as its undo, so both channels got one origin.

**Fix.** That rule is withdrawn. Matching only the first such change would still take a channel that was added by hand for the removed one.

**Cost and limits.** The earlier bug is open again.

**Tests.** `exports/reused-channel-name-exports-other-channel`.
