"""An emergency from behind an isolated relay must carry voice, or warn the dispatcher.

With --voice, a warning is not enough. --control kills that relay instead."""

import sys
import time

from testbed import run_scenario
from testbed.emergencies import start_behind_isolated_relay


def run_test(cluster, is_control):
    dispatcher, sender = start_behind_isolated_relay(cluster, kills_relay=is_control)
    start = time.time()
    sender.run_command("emergency")
    dispatcher.require_event("emergency", user="Anna")
    for command in ["answer-emergency", "press"]:
        assert dispatcher.run_command(command)["event"] == "done"
    time.sleep(11)
    pairs = [(dispatcher, sender), (sender, dispatcher)]
    heard_s = [listener.measure_audible_s(talker, start, time.time()) for listener, talker in pairs]
    cues = [
        sorted({event["cue"] for event in headset.find_events("cue", start)})
        for headset, _ in pairs
    ]
    summary = f"Sam and Anna heard {heard_s} s, with cues {cues}"
    print(summary)
    is_warned = {"no_listeners", "not_heard"} & set(cues[0])
    if min(heard_s) < 5 and ("--voice" in sys.argv or not is_warned):
        return summary


run_scenario(run_test)
