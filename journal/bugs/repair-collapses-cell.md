# Repair collapsed a lossy cell of hidden headsets

**Found by** the writing of an expected failure: `cell-hidden` on the reference link had 5 to 8% on time with repair, and 78% without.

**Cause.** On a link that is not fast, only the plan's loss estimate showed collisions, and it leaves out the time of a collapse. A longer round
trip even doubled the copies. Where collisions were seen, the relay still sent four NACKs for each frame, and the answers collided too.

**Fix.** A separate estimate counts all loss, except that of outages and of overloaded relays. While the uplink's exceeds the downlink's by 5%
plus its sampling error, such a link sends no copies and no NACKs, and relays hold its frames longest. The cell now gets about 77%.

| Failed attempt | Result |
| --- | --- |
| No copies for 30 s after any collapse | 10% in this cell; an idle link with jitter fell from 99.9 to 97.2% after one queue |
| The same after a second collapse | Priority speech on overloaded relays fell below 99.5% |
| A threshold of 3% | False detections: priority speech on overloaded relays fell to 99.4% |
| Keep one uplink NACK | 57% |
| Count an outage's pings too | 97.4% for the 17 s after an outage, against 100% |

**Limits.** Repair gains nothing in that cell, and single seeds are 2 points below repair off. A cell whose downlink is full still loses: 16 headsets
with dispatch on the reference link get 87%, against 94.5%.

**Test.** `repair_does_not_collapse_a_lossy_cell_of_hidden_headsets`.
