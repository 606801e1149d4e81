# A separator line in a roster created a user

**Found by** a test with files as people save and paste them. With `--create-users`, a last line of backticks became a user. A row
with an unknown number and no name was rejected without naming the missing name.

**Cause.** Any text was a valid new name.

**Fix.** An unknown name with no letter or digit is an issue of its row, and the other error names its cause.

**Test.** `a_new_user_needs_a_name_with_a_letter_or_digit` in `crates/roster/tests/numbers.rs`.
