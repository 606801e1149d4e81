# Play failed for a burst after a rename

- **Found by:** An independent test of the console.
- **Symptom:** The timeline of a former name listed the burst, but Play said that there was no such channel.
- **Cause:** Play sent that name with the burst's shorter interval, in which no channel had it.
- **Fix:** Such a part is requested again by the channel's last name in the timeline.
- **Cost and limits:** If another channel has taken the former name, show the timeline of the new one.
- **Test:** `test_a_burst_after_a_rename_plays_from_the_former_name` in `crates/console/tests/test_incidents.py`.
