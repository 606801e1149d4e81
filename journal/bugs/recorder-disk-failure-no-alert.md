# A recorder's failing disk raised no alert

- **Found by:** An independent test of reports and monitoring.
- **Symptom:** `ctl status` reported `disk_failing`, and Prometheus nothing.
- **Cause:** `QuayvoxDiskFailing` omitted the recorder's gauge.
- **Fix:** It includes that gauge.
- **Test:** "a recorder that cannot write is critical at once" in `packaging/alerts_test.yml`.
