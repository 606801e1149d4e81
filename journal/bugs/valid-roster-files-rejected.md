# Two ordinary roster files were refused

- **Found by:** an independent test of rights and rosters.
- **Symptom:** A title merged across a whole row made a workbook unreadable. A CSV file with a million empty rows had
  "no header".
- **Cause:** calamine refuses the range `1:1`. Empty cells counted towards the limit, and delimiter detection discarded
  that error.
- **Fix:** `parse_range` reads whole rows and columns. Empty cells do not count, and the detection passes errors on.
- **Cost:** None.
- **Test:** `drop_down_lists_merged_rows_and_empty_rows_are_accepted` in `crates/roster/tests/saved_files.rs`.
