# Missing records were reported as a link outage

- **Found by:** An independent test of recordings and receipts.
- **Symptom:** With one site's recorders down, `explain` said that a working link had been down for minutes.
- **Cause:** An outage at one site lasted until some record said otherwise.
- **Fix:** An outage is stated only where every site's presence is known. Elsewhere `explain` says that it is not known.
- **Cost and limits:** One site's missing records hide real outages at the others, unless the headset reported its alarm.
- **Test:** `a_link_is_not_down_while_the_records_of_another_site_are_missing` in `crates/evidence/tests/evidence.rs`.
