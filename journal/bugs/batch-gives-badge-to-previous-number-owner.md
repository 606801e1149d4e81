# A batch gave a badge to a number's previous owner

- **Found by:** an independent test of the clients.
- **Symptom:** A batch passed a number to a new user, and set a badge for that number. The badge signed in the previous
  owner.
- **Cause:** All numbers were resolved before the batch, and a badge followed that user even if another had taken the
  name.
- **Fix:** `resolve_operations` resolves a number after the preceding operations. A badge follows the previous owner
  only if nobody has the name or number.
- **Cost:** A batch that mixes numbers with name changes applies the latter once more.
- **Test:** `number_in_a_batch_denotes_its_owner_after_the_earlier_operations` in
  `crates/quayvox/tests/ctl/identity.rs`.
