# Answer expired while voice looked for a relay

**Found by** an independent test of the console.

**Symptom.** With voice off and the site's relays paused, Answer reached another site's relay after 6 s. The page had given up after
5 s, with a message, and the talk button stayed on the previous channel.

**Cause.** The timeout of a selection ran from the click. Chromium alone takes 4 s to abandon a handshake.

**Fix.** The timeout restarts while no relay answers, for up to 30 s after the click. This covers Talk here too.

**Cost and limits.** The talk button can change up to 35 s after the click. Until then it says "Connecting" or "Changing target".

**Tests.** `test_an_answer_waits_for_the_relays_of_another_site` in `crates/console/tests/test_voice.py`.
