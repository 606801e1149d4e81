# A crash before a selection was stored restored the previous channel

**Found by** a review of the documented limits.

**Symptom.** A talker selected another channel while the state file's write hung or failed, and the headset restarted. The next
burst went to the previous channel, with no cue.

**Cause.** The stored state equals that of a run with no such selection, so nothing on the device can show the loss.

**Fix.** The state counts selections. A selection that is not stored after 20 ms is reported to the relays by its serial, which
they return when the headset attaches again. A start with a lower serial selects nothing, and plays that cue.

Rejected unbuilt: holding speech until the write ends would let a full disk silence a signaller, and discarding the selection
after each crash would do so after each battery swap.

**Cost and limits.** One message for a slow write, and one number per such headset in a relay's memory. The previous channel still
returns if no relay got the report, or each relay that got it has restarted or runs 0.2.0: no witness exists then.
`done` is never sent for such a selection.

**Tests.** `a_crash_before_a_selection_is_stored_sends_no_speech_to_the_previous_channel`, and
`a_selection_that_is_stored_late_survives_a_restart` as a guard, in `crates/headset/tests/engine/talk.rs`.
`a_crash_out_of_coverage_before_a_selection_is_stored_restores_no_previous_channel` is an expected failure.

**A regression.** The 20 ms count from the engine's last input, so the report could precede the start of the write, and most
selections sent one. That moved the seed of `a_site_without_relays_keeps_its_safety_critical_speech_on_a_slow_line` past 1 s, as 5 of 24
seeds were. The report now needs a running or failed write; 3 of 24 seeds remain over 1 s, which is a known issue.
