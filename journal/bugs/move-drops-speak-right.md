# A move made a speaker listen-only

- **Found by:** an independent test of the console.
- **Symptom:** With a listen-only row clicked before the crew row, the user could not speak in the target.
- **Cause:** `planMove` moved from the first source and left the others, whatever their speak rights.
- **Fix:** Sources with a speak right come first.
- **Cost:** None.
- **Test:** `test_moving_two_rows_keeps_the_speak_right` in `crates/console/tests/test_selection.py`.
