# An acknowledged microphone fault hid a later cut

**Found by** an independent test of the core on real processes. The signaller went on directing a driver who still heard, and got
no cue when that driver was cut off.

**Cause.** One acknowledgement covered every cause. Above 32 headsets, only a member with no fault could drop out.

**Fix.** A faulty member alarms again once its records stop, it is reported absent, or its earpiece fails.

**Rejected.** The echo's timeout cannot tell the causes apart, because a headset with a device fault freezes its echoes.

**Test.** `an_acknowledged_microphone_fault_hides_neither_a_cut_nor_an_earpiece_fault` in
`crates/headset/tests/engine/supervision.rs`.

**Second fix.** An independent test showed that judging this by user was wrong above 32 headsets: a second headset hid the cut,
and a faulty headset's power-off alarmed. Presence now also names the headsets that only hear. See
`a_faulty_one_of_two_headsets_over_the_limit_alarms_again_for_a_cut_but_not_a_power_off`.
