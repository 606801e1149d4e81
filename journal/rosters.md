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
preview's list of channels.
