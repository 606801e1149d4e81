# The emergency of a pooled device whose holder was removed named nobody

**Found by** an independent test of the clients.

**Symptom.** A device was out of reach when its holder was removed, and then raised an emergency. Dispatchers got an empty name. 0.2.0 did not.

**Cause.** A headset raises an alert with its holder's id and no name, and the relay no longer knew that id.

**Fix.** The relay uses the device's label for an alert that has no name and no known user.

**Cost and limits.** That alert has no emergency voice, because a voice channel belongs to a user who exists. A further press, once the device has its new view, has one. Raising the alert again under the device's id was not tried.

**Tests.** `emergencies/removed-holder-emergency-has-no-name` in `testing/processes`, which failed before. With `--voice`, it is the expected failure for the remainder.
