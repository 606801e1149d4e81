# A visitor's emergency missed the local dispatcher while her home site was cut off

**Found by** an independent test of the core on real processes.

**Symptom.** Her headset started at another site, and attached there. The alert named only her home site.

**Cause.** Discovery changes the site only if the primary is remote. A near primary at another site counts as a fallback.

**Fix.** The headset adds such a site to its open alert, and relays accept further sites from the sender. Changing the headset's site was rejected: between near terminals, that would hide each real fallback and its cue.

**Cost and limits.** In a fallback to a site within 10 ms, that site's dispatchers get the siren too. It needs upgraded relays.

**Tests.** `emergencies/visitor-emergency-during-home-outage` in `testing/processes`.
