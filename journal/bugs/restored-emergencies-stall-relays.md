# A restore of very many emergencies stalls the relays

**Found by** writing the test of [the list's refusal](schedule-restore-fix-is-not-called.md).

**Symptom.** A new cluster restored a constructed backup with 100,000 acknowledged emergencies of one user. Both relays were unreachable after
40 s, and still after 90 s, when the run ended. It was a development build on a loaded host. Speech and smaller backups were not measured.

**Cause.** The leader publishes each record that its log gains, however old (`publish_log_changes`). A relay spent over 95% of its time
iterating over its alerts' voice deadlines, which `poll_audiences` does.

**Fix.** Of one update's closed alerts that it never held, the leader sends only the newest 4,096, which is as many as a relay keeps.

**Test.** `a_restore_sends_a_relay_a_bounded_number_of_old_emergencies` in `crates/control/src/tests/alerts.rs`.
