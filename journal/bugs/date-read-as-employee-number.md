# A date was read as an employee number

- **Found by:** an independent test of rights and rosters.
- **Symptom:** `12-03`, stored as a date, created a second person with number 46458.
- **Cause:** A date had the same defect as a formatted integer, which the Number column tolerates.
- **Fix:** A date has its own `CellDefect`.
- **Cost:** None.
- **Test:** `a_date_is_not_an_employee_number` in `crates/roster/tests/saved_files.rs`.
