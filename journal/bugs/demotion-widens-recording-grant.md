# A demotion gave every site's recordings

**Found by** an independent test of access rights. A dispatcher of one site, with the recording right, exported another site's
audio as a viewer.

**Cause.** The site limit ended with the role, and the right stayed.

**Fix.** The right ends with the limit.

**Test.** `the_end_of_a_site_limit_ends_the_recording_right` in `crates/control/src/state/restore_tests.rs`.
