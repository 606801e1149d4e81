# A channel that was renamed twice lost speech in an export

- **Found by:** An independent test of the operator's tools.
- **Symptom:** The time before it got the queried name was "not recorded".
- **Cause:** Only the present holder of a name was followed backwards.
- **Fix:** The first holder within the interval is.
- **Cost and limits:** A second replay of the audit log in that case.
- **Test:** `a_channel_is_followed_to_before_it_got_a_name_that_it_no_longer_has` in `crates/quayvox/tests/headset/recording/history.rs`.
