# An undo joined a user to another crew

- **Found by:** an independent test of the control API.
- **Symptom:** After a move out of Berth 1, Berth 2 took that name. The undo put the user in the former Berth 2. After a
  plain rename it failed with 400.
- **Cause:** An audit record stores its inverse with the names of its own version, and they were resolved at the current
  one.
- **Fix:** `translate_inverse` binds the names at the undone version, and `NameTranslator` gives them their current
  form. A removed user or channel is a conflict. A user's rename alone no longer is one.
- **Rejected:** Storing ids in the record would not have corrected existing records. Rebuilding the old snapshot for
  every undo takes time linear in the audit log, so it happens only if a later change affects one of the names.
- **Cost:** Each undo decodes the later audit records.
- **Test:** `undo_follows_renames_and_conflicts_with_a_removal` in `crates/quayvox/tests/ctl/identity.rs`.
