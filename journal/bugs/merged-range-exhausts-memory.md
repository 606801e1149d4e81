# One merged range took 1.3 GB

- **Found by:** an independent test of suspected faults.
- **Symptom:** The preview of a 1.6 KB workbook copied a long text into 3.8 million cells.
- **Cause:** Only the number of cells was limited, and each was stored in a map.
- **Fix:** A range is charged before it is filled: at most 1 million merged cells in a sheet, and 64 MiB of text in a
  file, which also bounds repeated shared strings. Rows are edited directly.
- **Cost:** Two new limits.
- **Test:** `a_merged_range_that_multiplies_a_cell_is_refused` in `crates/roster/tests/saved_files.rs`.
