# A listening browser put a channel in use

- **Found by:** an independent test of the console.
- **Symptom:** With one silent crew member online and a dispatcher listening, a scheduled shift change was held back. The
  dispatcher's own Stop listening asked for confirmation.
- **Cause:** The safety check counted a browser that only listens as a member of the crew.
- **Fix:** `is_in_use` and `collect_route_losses` skip a user for whom `User::is_monitoring` holds, as relays do.
- **Cost and limits:** Taking a listening browser out of a channel needs no confirmation. One with a speak right still counts.
- **Tests:** `browser_counts_as_crew_only_with_a_speak_right` in `crates/control-server/src/scheduler/tests.rs`.
