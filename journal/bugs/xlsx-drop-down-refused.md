# A roster with a drop-down list was refused

- **Found by:** an independent test of operators' reports.
- **Symptom:** The sheet's last cell was reported as a formula with no stored result.
- **Cause:** `xm:f`, in the sheet's extensions, was matched by its local name.
- **Fix:** Formulas and values count only within a cell.
- **Cost:** None.
- **Test:** `drop_down_lists_merged_rows_and_empty_rows_are_accepted` in `crates/roster/tests/saved_files.rs`.
