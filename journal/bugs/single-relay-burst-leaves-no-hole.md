# A burst that passed one relay was lost with no hole

- **Found by:** One of 30,000 random fault schedules of the simulator.
- **Symptom:** Played frames were neither stored nor in a hole. The export had only a warning of that relay's missing records.
- **Cause:** A hole needs two relays with missing records, or a receipt. Here one relay had the burst and restarted, and the talker and its listeners lost power with their receipts.
- **Fix:** If only that relay heard a member when its records ended, a hole lasts until they resume or another relay hears the member.
- **Open:** In that schedule the other relay heard the talker, and stored none of the burst. That case, and a headset that attaches after the records have ended, leave exactly the records of a relay's crash during silence. Marking them would make every such crash a hole in complete audio. An export that starts over a minute after the records ended also has only the warning.
- **Test:** `exports/single-relay-burst-leaves-no-hole` in `testing/processes`; with `--late-start`, it is an expected failure.
