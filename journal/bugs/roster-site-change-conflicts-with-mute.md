# A roster's site change conflicted with a mute

- **Found by:** an independent test of rights and rosters.
- **Symptom:** 16 of 36 rosters that changed home sites failed under concurrent mutes.
- **Cause:** The merge knew only that a user had changed, and not what. A row that changed a speak right had the same
  fault.
- **Fix:** From rules version 3, `LaterEdits` reads the later operations. A settings or membership edit conflicts only
  with an edit of the same thing.
- **Cost:** Each control node decodes the changes that committed while the roster was planned.
- **Test:** `roster_that_sets_a_site_or_speak_right_conflicts_only_with_the_same_edit` in
  `crates/control/src/state/changes.rs`.
