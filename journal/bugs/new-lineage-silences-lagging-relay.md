# After a restore, a headset was silent at a cut-off site, with no alarm

**Found by** an independent test of the core on real processes. The headset had the new lineage, and its link was up.

**Cause.** Frames and signed rights do not cross lineages, and the relay still reported listeners.

**Fix.** A relay without a control majority reports the channels of such a headset as partitioned, with no listeners. The headset
sounds the partition alarm.

**Still open.** No speech passes until the site reconnects. A restore may give an id to another user or channel, so the headset
cannot judge the old lineage's frames, and returning to its view would undo a mute that is in effect.
`backups/new-lineage-silences-lagging-relay.py` expects the speech.

**Test.** `a_headset_of_a_newer_lineage_than_its_cut_off_relay_sounds_an_alarm` in `crates/headset/tests/engine/stored_view.rs`.

**Second fix.** An independent test showed that a headset that had since been moved ignored those reports. It now also takes them
for channels outside its view.

**Third fix.** The others still counted that headset as a listener, so their speech went unheard with no cue. Its relay now announces it as unreachable until
the routes catch up. A talker with no other listener gets the no-listeners cue, and a safety-critical channel treats it as any lost member. Both ends now know of the silence.
Speech would need each frame stamped for two lineages, and a gate that matches users by name; that was not built.
The test is `a_talker_is_told_that_a_listener_of_a_newer_lineage_cannot_hear`.
