# `explain` misstated ringing calls and emergencies

- **Found by:** An independent test of the clients, as a lead.
- **Symptom:** A callee who had not answered was "routed" to the caller, and "in a call" that the crew does not hear. An emergency's sender was "not routed" to the dispatcher who heard the voice.
- **Cause:** It ran the gate on the stored routes. These give a callee a speak right from the first ring, and have no channels for emergencies, which relays derive.
- **Fix:** An unanswered call is no route for its callee. Each emergency that carried voice at the time adds its channel, with the crew and dispatchers of the press and of that time. Receipts are now also read for the 60 s after an acknowledgement.
- **Cost and limits:** One more rebuilt snapshot for each such emergency. Only relays know who got it between those two times, and the sites to which its sender moved in the past; their receipts still show. An answer counts from its commit.
- **Tests:** `explain_routes_a_callee_to_a_call_only_after_the_answer` and `explain_routes_the_voice_of_an_emergency_while_it_lasts` in `crates/quayvox/tests/ctl/emergencies.rs`.
