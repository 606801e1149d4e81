# Losses at the bounds of the stored history

**Found by** reviews of the documented limits. None has a complete fix. Each has an expected failure, which a larger bound would pass without
removing the loss.

| Test | Why it stays |
| --- | --- |
| `a_rejected_key_stays_rejected_after_200_000_later_requests` | Clients choose keys freely, and a key has no time or order. A state of bounded size must be equal after two different sets of rejected keys, so it either forgets a key or rejects a new one. An unbounded state would outgrow a restore's 60 MiB, and then a checkpoint. The archive cannot decide, because it differs between nodes. Refusing a key as too old needs a time or a sequence number in it; the API accepts any text, so that would refuse existing integrations' new keys |
| `an_emergency_stays_on_record_after_100_000_later_ones` | Removing the bound was built, and passed the test. Each record takes 52 bytes, so with 1,500,000 a backup had 79 MB after trimming, and could no longer be restored. A faulty headset can offer acknowledged emergencies without end, so it was reverted. A list whose period reaches past the retained ones is now refused, instead of being incomplete. The press and the acknowledgement stay in the archived administration log. The last 4,096 are all that relays hold; after a rollback of every control disk no other copy exists |
| `change_that_is_recovered_from_a_compacted_relay_has_an_audit_record` | No disk holds the change any more, and many sequences of changes give one snapshot. Only a relay that kept every delta for ever could supply it. It now [keeps 64 KiB](rollback-drops-audit-records.md) across a compaction |
| `large_backup_keeps_its_audit_records` | A restore is one log entry. One in several entries is possible, but needs a staging area in the replicated state, and was not tried. The node that takes the request now writes the omitted records to its audit archive (`records_that_a_restore_omits_are_archived`), so they outlast the backup, but `ctl audit` does not search them. `--restore-disk` keeps them all |
