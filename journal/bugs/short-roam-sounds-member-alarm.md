# A roam of 0.65 s sounded the member alarm

**Found by** the simulator's `long_faults_are_warned_of`, once larger presence messages had changed its timing. The alarm came 0.2
s after a roam of 636 ms.

**Cause.** Polling began when an echo was 1.2 s old, which left 0.6 s for an outage and a round trip. The build before that change
does the same.

**Fix.** Polling begins at 0.9 s. In about 950 roams of 0.65 s, member alarms fell from 108 to 51, and link alarms from 97 to 36.
With roams of 0.5 s, member alarms went from 17 to 14. The rest remains, because the deadline of 2 s permits no longer timeout.

**Failed attempt.** Answering at once when a member's records show a gap passed those 60 seeds too, but did not lower the count
under dense roams (592 against 574).

**Cost.** 5% more Wi-Fi datagrams for safety-critical crews in that scenario.

**Test.** `long_faults_are_warned_of` in `testing/simulator/tests/supervision.rs`. Its scenario had no false alarm in 60 seeds.
