# A previewed roster moved a number's new owner

- **Found by:** an independent test of the clients.
- **Symptom:** The preview moved one person. After two numbers were corrected, the application moved another.
- **Cause:** Numbers were resolved at the current version.
- **Fix:** That of [roster-recreates-renamed-channel](roster-recreates-renamed-channel.md).
- **Cost:** None further.
- **Test:** `previewed_roster_keeps_the_people_and_channels_of_its_preview` in `crates/quayvox/tests/ctl/identity.rs`.
