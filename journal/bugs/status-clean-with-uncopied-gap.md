# The status was clean while a gap could not be copied

- **Found by:** An independent test of the fixes to recorders.
- **Symptom:** A recorder that reached every node but its partner reported nothing after 15 s. Replacing the partner's disk then lost speech.
- **Cause:** A gap was reported only just after a start, or once a page had records.
- **Fix:** It is also reported while dialling a partner fails. A 0.2.0 partner accepts the connection, so it does not hold up a rolling upgrade.
- **Cost and limits:** While its partner is down, a recorder shows `node_recovering` after its own restart or a relay's, because it cannot know that it missed nothing.
- **Test:** `recorders/status-clean-with-uncopied-gap` in `testing/processes`.
