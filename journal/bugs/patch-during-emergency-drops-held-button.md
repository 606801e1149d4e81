# A patch during an emergency dropped the held button

**Found by** an independent test of the core.

**Symptom.** After the emergency's 10 s, the held button sent nothing.

**Cause.** Any new grant cleared a press that had no burst of its own.

**Fix.** During an emergency's burst, the press stays while its route is valid and its channel is selected.

**Tests.** `a_held_button_resumes_after_an_emergency_with_a_patch_but_not_with_a_move`.
