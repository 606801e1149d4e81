# After a rebuild, a new user was named as the talker of a lost one's speech

- **Found by:** An independent test of [the fix for rebuilds](rebuild-denies-later-recordings.md).
- **Symptom:** A timeline, an archive and `explain` gave a burst to a user who was added after it.
- **Cause:** A rebuild returns the id counters to the backup's, and names were also looked up in later routes.
- **Fix:** Where relays' records show lost changes, a name comes only from the routes of its time. `explain` gives no user a record from before their addition.
- **Cost and limits:** A lost user is shown by id, such as "user 4".
- **Test:** `timeline/rebuild-attributes-speech-to-other-user` in `testing/processes`.
