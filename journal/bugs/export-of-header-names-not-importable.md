# An export with a user and a channel called `Name` is refused

**Found by** an independent test of rosters.

**Symptom.** The import says that the user's row is a second header. Nothing is applied.

**Cause.** A row counts as a header if two of its cells have a header's text, one of them the name's or number's.

**Not fixed.** The row `Name;North;Name` is also the header of a second table with two lists side by side. Read as data, that table would
apply under the wrong columns, which is worse than a refusal. A mark in the export, such as an apostrophe, could tell the two apart; it was not built.

**Limits.** Rename the user or the channel.

**Tests.** `export_of_a_user_and_channel_called_name_can_be_imported` in `crates/roster/tests/saved_files.rs`, an expected failure.
