# `base_version` bypassed the name check of a roster row

- **Found by:** an independent test of the fix of [roster-number-with-other-name](roster-number-with-other-name.md).
- **Symptom:** A row with an unknown name and another person's number moved that person with no confirmation. With
  `skip_conflicts`, a row with one user's name and another's number was skipped, and the other rows applied.
- **Cause:** `plan_previewed_change` replaced the listed name with the owner's before the check, and took a row that was
  invalid at the base version for a conflict.
- **Fix:** Both kinds of row keep their listed name, so the plan reports them. The 428 for a name also lists the safety
  risks, because one confirmation accepts both.
- **Rejected:** Requiring the whole roster to be valid at the base version would refuse one whose missing channel has
  been added since.
- **Cost:** A row with a mismatched name conflicts if its user has since lost the number and has no other.
- **Test:** `base_version_does_not_bypass_the_name_check_of_a_roster_row` in `crates/quayvox/tests/ctl/identity.rs`.
