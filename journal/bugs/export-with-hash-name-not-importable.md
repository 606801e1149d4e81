# An export with the name `#KRAN/2` was refused

- **Found by:** an independent test of the clients.
- **Symptom:** The import called the cell a formula error.
- **Cause:** The pattern for error values applied to every cell, and the export did not escape it.
- **Fix:** A CSV export gives such a name an apostrophe. An escaped field, or a workbook's string with the text format,
  is never an error.
- **Cost:** None.
- **Test:** `export_of_names_that_resemble_errors_or_headers_imports_unchanged` in `crates/roster/tests/saved_files.rs`.
