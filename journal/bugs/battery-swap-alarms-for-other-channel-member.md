# A listener's restart alarmed for a lost member who only listened

**Found by** an independent test of [the fix that caused it](new-speaker-misses-lost-listener.md).

**Symptom.** A member with another channel selected was lost. A listen-only driver later restarted, and got the alarm for her.

**Cause.** Such a member was stored as a speaker, and listeners now keep lost members.

**Fix.** She is stored as a speaker only while she is present.

**Tests.** `alarms/battery-swap-alarms-for-other-channel-member` in `testing/processes`, which failed before.
