# After a rebuild, a CA rotation waited for running devices

**Found by** independent tests of backup and restore. It asked to switch on a running headset that was newer than the backup.
After a backup from during a rotation, it waited for healthy relays.

**Cause.** Relays restore no certificate records, and a device checked only hourly, or at a rotation's next phase.

**Fix.** Whenever the rotation's status lists pending devices, the control node asks their relays to prompt them, at most every 3
s. Headsets get the prompt that 0.2.0 knows, at the same ten a second. Relays and recorders are prompted too.

**Rejected.** A prompt at each new lineage: a rebuild that hears every relay keeps its lineage.

**Limit.** Relays of 0.2.0 ignore the request.

**Test.** `testing/processes/cases/certificates/rebuild-excludes-running-headset.py`, and
`testing/processes/cases/certificates/rebuild-blocks-rotation.py`.
