# A sender's ninth emergency waited for an acknowledgement

**Found by** a review of the promises.

**Symptom.** With eight open alerts, no further press reached anyone, however much later it came.

**Cause.** A fixed limit protected the relays' memory from a faulty headset.

**Fix.** The limit grows by one each time the age of the sender's oldest open alert doubles, from 16 s. Presses are 2 s apart, so the ninth
does not wait. No press needs an acknowledgement, and a forged age opens at most 59 alerts.

**Cost and limits.** Someone who keeps pressing gets a tenth alert at 32 s and an eleventh at 64 s; the presses in between join that alert,
while the earlier ones sound. With no limit, the headset would offer 30 more alerts a second for each minute. Relays of 0.2.0 keep the old limit.

**Tests.** `the_ninth_open_alert_of_a_sender_is_delivered`, `a_faulty_sender_opens_few_alerts`, `a_press_past_the_limit_needs_no_acknowledgement`.
