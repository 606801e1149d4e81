# Control nodes ignored a recorder's DNS name

- **Found by:** An independent test of the operator's tools.
- **Symptom:** After its address changed, no recorder answered.
- **Cause:** The connections to recorders have a transport of their own, which had no resolver.
- **Fix:** It has one.
- **Cost and limits:** One thread.
- **Test:** None in the suites: it needs a changing DNS name.
