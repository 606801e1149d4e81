# Muting a crew also muted its dispatcher

**Found by** an independent test of the console.

**Symptom.** A click on a channel's name, and Mute, also muted a dispatcher who only monitored that channel. Her talk button said
"You are muted", but she could no longer talk on any channel, or answer an emergency.

**Cause.** A channel's name selects every member, and a mute applies to the user, not to one membership. Move and Leave already
set such members apart.

**Fix.** If a selection has crew members, and also browser users, dispatchers or listen-only members whose rows were not clicked, Mute
asks. It mutes the latter only if they are ticked.

**Cost and limits.** One more Enter for such a crew. A selection of only such members is muted at once. `ctl` and the API name each user.

**Tests.** `test_muting_a_crew_asks_about_its_dispatcher` in `crates/console/tests/test_voice.py`.
