# A previewed roster split a crew after a rename

- **Found by:** an independent test of the clients.
- **Symptom:** A channel was renamed between the preview and the application. An unchanged row then moved its user to a
  new channel with the old name.
- **Cause:** The roster's names were resolved at the current version, and not at the previewed one.
- **Fix:** `plan_previewed_change` binds them at `base_version`, as a schedule does at its submission. A row conflicts
  if its user or channel was removed, or if an existing one has taken a name that it was to create.
- **Rejected:** A conflict for each rename would make a dispatcher preview again for no reason.
- **Cost:** One more pass over the roster.
- **Test:** `previewed_roster_keeps_the_people_and_channels_of_its_preview` in `crates/quayvox/tests/ctl/identity.rs`.
