# A follower judged a change against old routes

- **Found by:** an independent test of the control API.
- **Symptom:** A number that was just acknowledged was rejected for good, and a mute in a new safety-critical channel
  needed no confirmation.
- **Cause:** `submit_change` used the node's local state to decide whether it needed a linearizable read.
- **Fix:** It always takes one, unless the key already has a committed result.
- **Rejected:** A read only after a failed lookup would miss a number that has passed to another person.
- **Cost:** One more round trip between control nodes for a confirmed change, and for each change in a cluster with no
  safety-critical channel.
- **Test:** `every_control_node_resolves_a_number_that_was_just_acknowledged` in `crates/quayvox/tests/ctl/identity.rs`.
