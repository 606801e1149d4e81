# A row with another person's number moved that person

- **Found by:** an independent test of the console.
- **Symptom:** A row with an unknown name and a mistyped number moved the number's owner, with no warning.
- **Cause:** An unknown name was taken for another spelling of the owner's.
- **Fix:** Unless one name has all words or initials of the other, the preview reports `mismatched_name`, and applying
  or scheduling the roster needs `confirmed`.
- **Rejected:** An error would leave no way to apply a roster with a changed surname.
- **Cost:** An unattended import with such a row gets 428.
- **Test:** `roster_row_whose_number_belongs_to_a_person_of_another_name_needs_confirmation` in
  `crates/quayvox/tests/ctl/identity.rs`.
