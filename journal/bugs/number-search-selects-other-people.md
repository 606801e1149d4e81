# A number without its leading zeros selected other people

- **Found by:** an independent test of the console.
- **Symptom:** Anna had number 00471, and Ben 04712. Searching the board for 471 and pressing Enter selected both.
- **Cause:** The board compared numbers as text, so both were partial matches.
- **Fix:** The search and the selection compare employee numbers without leading zeros, as the server does.
- **Cost and limits:** None.
- **Tests:** `test_a_number_selects_only_its_owner_whatever_its_leading_zeros` in `crates/console/tests/test_shift.py`.
