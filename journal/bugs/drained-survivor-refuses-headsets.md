# A drained relay refused headsets when no other was left

**Found by** reading, in an independent test of the core, and reproduced on the engines.

**Symptom.** One relay was drained, and the others failed. There was no voice and no emergency, and an undrain needs a control majority.

**Cause.** A drained relay refused every attachment. A headset also never dialled it again after one refusal, until another relay had served it.

**Fix.** The relay accepts headsets while it reaches no healthy relay, and tells them that it drains, so they keep looking. A headset with
no session retries a drained relay that answers probes. The first part alone failed: the first attempt came before the relay had lost its peers.

**Cost and limits.** A drained relay that is only cut off from its peers serves the headsets that reach no other relay of its site. A relay that is
stopping, or was removed, still refuses.

**Test.** `a_drained_relay_serves_only_while_no_other_relay_runs`.
