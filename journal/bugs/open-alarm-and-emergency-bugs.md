# Alarm and emergency bugs that stay open

Each was examined by reading. Each has an expected failure, except the last.

| Bug | Why it stays |
| --- | --- |
| A lift's member is off or cut off before the join | Relays see the same silence as from a pulled battery after a shift. Of 9,000 users, at most 2,500 are online, so an alarm for each such member would sound at most joins. The member's own link alarm sounds. A member whom the site lost in the last 5 minutes [now alarms](member-cut-off-before-join.md) |
| A cut-off control node reports `site_unreachable` | It does lack that site's presence and emergencies, as the message says (`nodes/working-site-shows-as-unreachable`) |
| `disk_repaired` was missing once | The cause is unknown. The relay sends the flag on each new connection. The check read the status from control nodes that had just restarted too, so one may not yet have heard that relay |
