# The selection does not follow a move that precedes the first burst after a rejoin

**Found by** an independent test of the clients.

**Symptom.** Rosters take a user off two channels, and put him back. Before he has talked, he is moved from the selected one. Nothing is
selected, and he hears that cue.

**Cause.** The selection names the old speak right, and finds the new one only by its channel. The move passes the new right's id on.

**Fix.** None; both candidates were rejected unbuilt. Storing the new id at each view makes the selection depend on which views the headset
saw, against promise 7. Following any right that was created on the selected channel can select a channel that he already had, if an earlier
move took such a right there, and speech would then go to the wrong crew.

**Cost and limits.** He selects the channel himself.

**Tests.** `the_selection_follows_a_move_that_precedes_the_first_burst_after_a_rejoin` is an expected failure in
`crates/headset/tests/engine/known_issues.rs`.
