# A crossed call forked the control group in a rolling upgrade

**Found by** independent tests of a rolling upgrade. A version was given twice, and relays stopped applying changes. No release
had this bug.

**Cause.** The rules for a prepared request depended on a new field of the entry, which the previous release ignores. An optional
field was wrongly taken to be as safe as the [rules version](rules-version.md).

**Fix.** Below rules version 3, the field is ignored.

**Test.** `a_prepared_request_of_rules_version_2_applies_like_an_unprepared_one`.
