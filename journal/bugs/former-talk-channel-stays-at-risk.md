# A browser's former talk channel stayed at risk

**Found by** a review of the fix of [monitoring-browser-alarms-crew](monitoring-browser-alarms-crew.md). A dispatcher talked on a
lift, then on another channel, and turned voice off. Every console showed the lift as at risk, although its crew did not supervise
her.

**Cause.** She kept the speak right, and the board did not know her selection.

**Fix.** A browser reports its selected channel with its device details. Control nodes keep the last one, across restarts too, and
the board counts the browser only there.

**Rejected.** Giving up the speak right at each Talk here would make every switch need a majority.

**Cost.** One optional field each in the report and in the board's stream. A relay of the previous release drops it, and the board
then uses the last selection that it knows, or counts the browser.

**Test.** `test_an_offline_browser_is_a_risk_only_on_its_talk_channel` in `crates/console/tests/test_monitoring.py`.
