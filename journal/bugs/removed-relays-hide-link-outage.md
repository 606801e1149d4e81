# Removed relays hid every later link outage

- **Found by:** An independent test of the fixes to recordings. The release did not have this bug.
- **Symptom:** A timeline that began before the removal of a site's relays listed no later link outage at any site.
- **Cause:** Missing presence records were computed from the topology at the interval's start, so the removed relays might have heard any headset until its end.
- **Fix:** Each topology counts only for the interval in which it held, as it does for listed holes.
- **Other attempts:** None.
- **Cost and limits:** `explain` still uses the topology of its instant for the 30 s on each side.
- **Test:** `a_removed_relay_hides_no_later_link_outage` in `crates/control-server/src/recordings/tests.rs`.
