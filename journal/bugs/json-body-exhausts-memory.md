# A rejected JSON body took 1.1 GB

- **Found by:** an independent test of suspected faults.
- **Symptom:** An unknown field with 33 million zeros took 1.1 GB on one node. 2.6 million mutes were replicated, and
  took 800 MB on every node.
- **Cause:** serde buffers a whole operation to find its tag. The number of operations was checked only when the entry
  applied. Concurrent bodies had no limit.
- **Fix:** `check_json_limits` counts a large body's values without storing them. `BodyBudget` limits the bodies above
  64 KiB that a node handles at once to 80 MiB, and refuses others with 503.
- **Rejected:** Waiting for the budget would leave unread data in an HTTP/2 connection's window, and so block the
  console's other requests.
- **Cost:** A large body is scanned twice.
- **Test:** `oversized_json_structures_are_refused_before_they_are_parsed_or_replicated` in
  `crates/quayvox/tests/ctl/routing.rs`.
- **Failed attempt:** a budget of body bytes alone let four bodies of long patches take 2.5 GB. A body is now also charged
  for its values. See the tests in `crates/control-server/src/http/body_budget.rs`.
