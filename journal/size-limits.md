# Limits on the size of routes

2.4 million users, or 70,000 long-named speakers in one channel, were accepted. An emptied relay then never recovered, the backup
did not restore, and headsets could not connect.

Counts alone bound nothing: a name has up to 512 bytes, and each speak right repeats it, so a million memberships can take 500 MB. There are
therefore limits in bytes too. The tightest container is the 60 MiB log entry of a restore, not the 256 MiB message to a relay. A backup also holds
the snapshot from which its audit log replays, so a restore that does not fit otherwise drops that log.

Sizes are constant bounds for each entity, plus its name. With exact sizes, a mute would add two bytes, and could be refused at the limit.
Totals follow each change's difference. Only growth is refused, so routes that predate the limits stay usable. Relays do not check: the
control group decides, and a relay that disagreed would fall behind.

`crates/quayvox/tests/ctl/limits.rs` runs a real cluster with 200,000 users, within 0.2 MB of the limit on all routes, and a view at its limit. It
empties a relay, restores a backup and connects a headset, in 26 s in all.
