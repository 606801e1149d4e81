# A namesake at another site failed a site's roster

- **Found by:** an independent test of rights and rosters.
- **Symptom:** The preview and the submission passed, and the whole schedule failed at its time.
- **Cause:** `check_sites` took the name of a new user for a reference to the existing namesake. It also required rights
  on the namesake's channels, whose speaker entries get the qualified name.
- **Fix:** From rules version 3, an added name refers to nobody. A channel that the change does not name needs a right
  only if its settings, patches, members or speakers differ.
- **Rejected:** Comparing only settings would let a dispatcher change the members of another site's channel.
- **Cost:** None.
- **Test:** `site_limit_ignores_side_effects_on_namesakes_and_speaker_entries` in `crates/control/src/state/changes.rs`.
- **Same mistake:** a new name that equals another row's number also passed the preview, and failed the whole roster. The
  plan now tries its names and numbers. See `a_row_that_could_mean_two_people_is_an_issue`.
