# "Who hears whom" gave false answers

- **Found by:** An independent test of the console.
- **Symptom:** It denied bursts on another channel; gave a listen-only channel as the only reason after a patch ended; omitted an offline listener; and omitted a move at the second of that move.
- **Cause:** Bursts that the listener did not hear were dropped before "no stored burst" was said. Patches name no user. Equal outages were taken for duplicates, and a restarted relay knows no absent headset. The audit log shows whole seconds.
- **Fix:** It names bursts on other channels, calls, and channels of which nothing is stored; lists patches, and each change of the route within 30 s; states each user's presence; and includes the changes of the same second.
- **Other attempts:** Reading a whole second as its end changed the answer for an instant before the change, which an existing test showed. The verdict stays that of the instant, and a sentence says what changed "later in the same second".
- **Test:** `crates/console/tests/test_explanations.py`.
