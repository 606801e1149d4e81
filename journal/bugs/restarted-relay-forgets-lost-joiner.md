# A restarted relay forgot a lost worker

**Found by** an independent check of clients' records against the promises.

**Symptom.** A worker was lost, a relay was restarted in order, and he joined a lift. Its members on that relay got no alarm.

**Cause.** Losses were only in memory, and a complete presence did not list them.

**Fix.** Within a site, a complete presence has the age of each recent loss, in a field that 0.2.0 ignores. A relay adopts those from before its start.

**Cost and limits.** If all relays of a site restart together, they still forget.

**Tests.** `restarted_relays_learn_a_loss_and_its_age_from_each_other` in `crates/headset/tests/engine/supervision.rs`, which fails without the field.
