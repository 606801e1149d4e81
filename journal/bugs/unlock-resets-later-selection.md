# The commit of an unlock reset a later selection

**Found by** an independent test of the clients.

**Symptom.** The holder's badge unlocked a device during an outage, and she selected another channel. When the link returned, her
speech went to her first channel.

**Cause.** An unlock also sends a sign-in, which supersedes unresolved requests. Its version counted as a new holding, which
resets the settings.

**Fix.** A holding continues if the last badge is its holder's, and the new version has the same holder and badge and may come
from the device's own request. The device stays unlocked, whichever of the reply and the view arrives first.

**Cost and limits.** The holder's badge after a refused one no longer resets the volumes and the selection.

**Tests.** `the_commit_of_an_unlock_keeps_a_later_selection` in `crates/headset/tests/engine/pooled_devices.rs`.
