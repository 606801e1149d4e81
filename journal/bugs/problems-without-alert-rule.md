# Three kinds of problem had no alert of their own severity

**Found by** reading, and a new test of every kind. `late_speech` was a warning in `ctl status` and critical in `alerts.yml`. It,
`node_recovering` and `disk_failing` raised an alert only if Prometheus could also scrape the affected node.

**Cause.** The general rule excluded them, in favour of rules on other metrics.

**Fix.** The general rule covers them, and `QuayvoxLateSpeech` is a warning.

**Cost.** These three problems can raise two alerts each.

**Test.** `test_each_problem_kind_has_a_rule_of_its_severity`.
