# A failed discovery left a visitor on her home site for five minutes

**Found by** an independent test of the core on real processes.

**Symptom.** She started during a short outage of the local relays. After it, her emergency still missed the local dispatcher.

**Cause.** Discovery ran every 300 s, whether or not each site had answered.

**Fix.** After a site did not answer, it repeats after 6 s, doubling up to 300 s. It also runs every 5 s while the user's alert is open and the primary is remote.

**Tests.** `emergencies/failed-site-discovery-misdirects-emergency` in `testing/processes`.
