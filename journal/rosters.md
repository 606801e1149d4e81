# What a roster means

## Problem

A dispatcher's spreadsheet must become one atomic change, hours later if scheduled, with no typing
error reaching the quay. The options below were weighed, not built.

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Layout | One row per user, one name per cell | One row per membership cannot tell a user who was pasted into two gangs by mistake. Lists in a cell are ambiguous, because names may hold commas |
| Unlisted users | Unchanged | Removing them would let one terminal's roster empty another's channels |
| Unknown names | An error, unless creation is requested | Creating by default turns a typing error into a channel where no one listens |
| A schedule stores | The parsed roster | Stored operations fail as soon as someone is moved in between |
| Changing channel | One move | A leave and a join could be split by the safety hold-back, leaving a signaller in two channels |
| Retry | The key is combined with the file's hash | The log matches a key by its operations, and a retry after success derives none |

## Library behaviour that matters

- `csv` skips empty lines, so the reader counts them itself to give the spreadsheet's row numbers.
- `calamine`'s range is dense, so two distant cells would allocate everything between them. The
  reader streams cells, and measures the archive's real uncompressed size first.

## Cost

Parsing and comparing, with every user moved (`measures_large_rosters`; one run of the test profile
on a busy machine):

| Rows | CSV | XLSX | CSV with every name wrong |
| --- | --- | --- | --- |
| 9,000 | 159 ms | 137 ms | 181 ms |
| 90,000 | 1.61 s | 1.50 s | 2.02 s |

Only the first 100 issues get a suggestion, which keeps the last column from being quadratic.

## Variants of real files

47 variants of a CSV roster and 36 of an XLSX one (separators, encodings, title rows, odd characters)
gave the same change or an error that named the row or the cause. Reordered columns only reorder the
preview's list of channels. A later run, after the changes to cells below, gave the same for 53 and 35 variants.

## Reading a cell as its author sees it

Stored values differ from what a spreadsheet shows. A merged range stores one value, so the other workers left all channels; a cell shown as
`07` stores 7, which was another crew's channel. The rule is now: the shown text, or an error with the cell's address, and only in columns that are used.

| Question | Options | Choice |
| --- | --- | --- |
| Number formats | A full ECMA-376 formatter (`ssfmt` 0.1, not tried); refuse all; render a subset | The subset that is equal in every locale: zero padding and literals. A file does not say whether its author saw `7,5` or `7.5`, so a full formatter would guess |
| Hidden rows | Skip; apply and count | Apply and count. A filter that was left on would otherwise leave workers on the last shift's channels |
| Hidden rows and columns in calamine | `worksheet_cells_reader` reports neither | A second streaming pass with quick-xml |
| Spacing in names | Change `fold_name`; resolve at the API | Resolve at the API. Deltas name users, so a new `fold_name` would make stored logs with two such names fail to replay, and fork old relays from new ones |

Wrong guess: that a formula with no result has no `<v>`. rust_xlsxwriter writes an empty text result, which looks like a real `=""`. Its
`fullCalcOnLoad` flag tells them apart.

LibreOffice Calc in a Danish locale rewrote our CSV export's `007`, `07` and `1-2` as `7`, `7` and `01-02-27`. Channel `7` existed, so such names now get
the apostrophe too. The XLSX export came back unchanged.

A roster of 90,000 users in 20 channels each took 13 s to fail, with a message about the key. Planning now stops at the operation limit: 4.9 s (one run).
Detecting the encoding from 256 KiB instead of the whole file then gave 1.4 to 2.0 s (three runs). Both are from the dev profile on an overloaded machine.

A second set of 25 workbooks, each from openpyxl and again from LibreOffice, and 11 CSV files found more silent misreads: strikethrough on a run of text
instead of the cell (LibreOffice also marks the cell, which hid this), a zero on a sheet that hides zeros, a column a fraction of a character wide, a quotation mark left
open in a last line with no line end, and a second table with its columns in another order. A row with fewer fields than the header still means empty cells.
