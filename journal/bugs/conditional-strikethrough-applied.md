# A row that a conditional format struck through was applied

- **Found by:** an independent test of rights and rosters.
- **Symptom:** A worker who was shown as struck through was moved to a crane.
- **Cause:** Conditional formats were not read, and a workbook stores no result for them.
- **Fix:** `StrikethroughRules` evaluates the comparison of a cell with a text, such as `$C2="Syg"` or `$C2<>""`. A used
  cell under any other strikethrough rule is an error that names the cell.
- **Rejected:** Refusing every such rule would refuse a template in which nobody is struck through. A formula engine is
  out of proportion.
- **Cost:** A workbook with a more complex strikethrough rule is refused, even if it strikes nothing through. Each sheet
  is read once more.
- **Test:** `a_cell_that_a_rule_may_strike_through_is_refused` in `crates/roster/tests/saved_files.rs`.
