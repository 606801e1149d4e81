# The private call test found two Answer buttons

- **Found by:** a run of the console suite.
- **Symptom:** `test_makes_and_takes_a_private_call` failed on a locator that matched two buttons.
- **Cause:** Tests share a cluster, and another test's acknowledged emergency still offered Answer in the voice bar.
- **Fix:** The test clicks the Answer button of its own call. Its assertions and timeouts are unchanged.
