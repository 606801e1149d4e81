# A 5 KB workbook aborted control nodes

- **Found by:** an independent test of rights and rosters.
- **Symptom:** 60,000 styles shared a font with a name of 1 MB, and the preview tried to allocate 60 GB.
- **Cause:** calamine copies the font and number format into each style. Only the uncompressed size was limited.
- **Fix:** `check_workbook_limits` measures the styles, shared strings and sheet paths before calamine opens the file. A
  node parses one roster at a time.
- **Rejected:** Panic confinement cannot catch a failed allocation.
- **Cost:** One more pass over those parts. Roster requests on one node wait for each other's parsing, and for the whole
  request of a roster with over 50,000 names.
- **Test:** `a_style_table_that_multiplies_a_long_font_name_is_refused` in `crates/roster/tests/saved_files.rs`.
