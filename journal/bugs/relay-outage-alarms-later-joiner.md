# A relay that missed an orderly power-off alarmed later joiners

**Found by** an independent test of the fix of [lost-joiner-is-unalarmed](lost-joiner-is-unalarmed.md), which caused it.

**Symptom.** Anna powered off in order while her former relay was cut off for 5 s. Joiners on that relay then got the member alarm.

**Cause.** The isolated relay took the silence of each session for a loss, and missed the departure.

**Fix.** A relay counts no loss within 3 s after the failure of a trunk on its site, or of its last trunk. That alone failed one run in three,
at another relay: by reading, the session fell silent before the idle trunk failed, and its report arrived after the outage. A report is now ignored if
the user has closed a session during its sender's outage.

**Cost and limits.** A headset that is lost just as a relay of its site fails does not alarm at a join.

**Tests.** `alarms/relay-outage-alarms-later-joiner` in `testing/processes`.
