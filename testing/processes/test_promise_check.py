"""The exit status of `tools.promise_check` for a violation that overlaps a stall of the tool."""

import pytest

from tools.promise_check import __main__ as promise_check
from tools.promise_check import checks, safety_checks
from tools.promise_check.history import Event, History, Interval


@pytest.mark.parametrize(
    ("gap_s", "stall_s", "expected_status"), [(0.9, 0.5, 0), (2.0, 0.5, 1), (2.0, 1.5, 3)]
)
def test_a_stall_does_not_make_a_long_gap_pass(monkeypatch, gap_s, stall_s, expected_status):
    history = History(scheduler_stalls=[Interval("stall", 10, 10 + stall_s)])
    for module in (promise_check, checks):
        monkeypatch.setattr(module, "collect_gaps", lambda _: [Interval("gap", 10, 10 + gap_s)])
    mutations = {checks.check_audio_gaps: history}
    monkeypatch.setattr(promise_check, "build_mutations", lambda _: mutations)
    assert promise_check.report_results(history, has_all_faults=False) == expected_status


@pytest.mark.parametrize(("stall_s", "expected_count"), [(0.0, 1), (0.3, 1), (0.7, 0)])
def test_only_a_long_stall_leaves_a_false_alarm_undecided(stall_s, expected_count):
    alarm = Event("listener-0", 10.0, {"event": "member_dropped", "user": "talker-0"})
    history = History(events=[alarm], scheduler_stalls=[Interval("stall", 9.5, 9.5 + stall_s)])
    assert len(list(safety_checks.check_false_alarms(history))) == expected_count
