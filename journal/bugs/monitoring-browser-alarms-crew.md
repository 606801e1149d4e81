# A dispatcher who only listened stopped the lift

- **Found by:** an independent test of the console in Chromium.
- **Symptom:** When a listening tab crashed, the crew got the member alarm. With voice off or no microphone, every console showed the
  channel as at risk.
- **Cause:** A browser user was supervised like any other member.
- **Fix:** Relays omit a browser user who has no speak right from their reports and from the partition flag, and pass none of its records
  on. The board ignores it too. The browser still supervises the speakers: its relay supplies their echoes. A browser with a speak right is
  supervised only while it has selected the channel.
- **Failed attempts:** Omitting it from the reports alone was rejected: no member would echo its records, so it would report the whole crew
  as lost.
- **Cost:** A talker is not warned when a listening browser stops hearing. For a browser with a speak right, see
  [former-talk-channel-stays-at-risk](former-talk-channel-stays-at-risk.md).
- **Tests:** `crates/console/tests/test_monitoring.py`.
