# A roster's first table was dropped

- **Found by:** an independent test of rights and rosters.
- **Symptom:** If a second table had more known columns, the people in the first were skipped, with exit status 0.
- **Cause:** The row with the most known columns is the header, and everything above it counted as titles.
- **Fix:** A table above the header is the error for a second header. So is a lower header in other words than the
  first.
- **Rejected:** Refusing each earlier row with a known word would refuse titles such as `Navn:`.
- **Cost:** A title block of several columns that repeats the name column's exact header is refused.
- **Test:** `a_second_table_is_refused_in_either_order_and_titles_are_not` in `crates/roster/tests/saved_files.rs`.
