# An acknowledged microphone fault hid a later cut

**Found by** an independent test of the core on real processes. The signaller went on directing a driver who still heard, and got
no cue when that driver was cut off.

**Cause.** One acknowledgement covered every cause. Above 32 headsets, only a member with no fault could drop out.

**Fix.** A faulty member alarms again once its records stop, it is reported absent, or its earpiece fails.

**Rejected.** The echo's timeout cannot tell the causes apart, because a headset with a device fault freezes its echoes.

**Test.** `an_acknowledged_microphone_fault_hides_neither_a_cut_nor_an_earpiece_fault` in
`crates/headset/tests/engine/supervision.rs`.
