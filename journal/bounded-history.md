# Losses at the bounds of the stored history

**Found by** reviews of the documented limits. No fix was built. Each has an expected failure, which a larger bound would pass without
removing the loss.

| Test | Why it stays |
| --- | --- |
| `a_rejected_key_stays_rejected_after_200_000_later_requests` | Clients choose keys freely, and a key has no time or order. A state of bounded size must be equal after two different sets of rejected keys, so it either forgets a key or rejects a new one. An unbounded state would outgrow a restore's 60 MiB, and then a checkpoint. The archive cannot decide, because it differs between nodes |
| `an_emergency_stays_on_record_after_100_000_later_ones` | The same bound. The press and the acknowledgement stay in the archived administration log. Listing them from there is possible, and was not tried |
| `change_that_is_recovered_from_a_compacted_relay_has_an_audit_record` | No disk holds the change any more, and many sequences of changes give one snapshot. Only a relay that kept every delta for ever could supply it |
| `large_backup_keeps_its_audit_records` | A restore is one log entry. One in several entries is possible, but needs a staging area in the replicated state, and was not tried. The backup keeps the records |
