"""No channel is recorded. A recorder still keeps an emergency of a user who is in no channel, one
of a crew's member, and a dispatcher's voice in an evacuation. It keeps no ordinary speech."""

import time

from testbed import find_tone_intervals, run_scenario, select_events
from testbed.ctl import format_interval


def run_test(cluster, _):
    cluster.start_cluster(recorder_count=1)
    cluster.add_crew("Gang", "north", "Anna", "Bo")
    cluster.add_user("Solo", options=["--site", "north"])
    cluster.add_user("Sam", options=["--site", "north", "--dispatcher"])
    anna, bo, solo, sam = cluster.start_recorded_headsets("north", "Anna", "Bo", "Solo", "Sam")
    assert cluster.wait_for_health()
    start = time.time()
    bo.send_burst()
    for sender in [anna, solo]:
        sender.run_command("emergency")
        sam.require_event("emergency", user=sender.name)
    cluster.run_ctl("evacuation", "start", "north")
    sam.require_event("evacuation_started")
    assert sam.run_command("address-evacuation")["event"] == "done"
    sam.send_burst(2)
    cluster.run_ctl("evacuation", "end", "north")
    cluster.run_ctl("user", "update", "Solo", "--name", "Single")
    end = time.time()

    expected = {
        "evacuation of north": ["Sam"],
        "Emergency of Single": ["Solo"],
        "Gang": ["Anna", "Sam"],
    }
    for channel, names in expected.items():
        _, path = cluster.export_recording(channel, start, end, f"{channel}.wav")
        talkers = [anna, bo, solo, sam]
        heard = [
            talker.name for talker in talkers if find_tone_intervals(path, talker.frequency_hz)
        ]
        if heard != names:
            return f"the recording of {channel!r} has {heard}, not {names}"
    if not select_events(cluster.get_timeline("evacuation of north", start, end), "evacuation"):
        return "the timeline lacks the evacuation"
    timeline = cluster.get_json(
        "recording", "timeline", "--user", "Single", *format_interval(start, end)
    )
    if not any(event["burst"]["has_audio"] for event in select_events(timeline, "burst")):
        return f"the sender's timeline has no audio: {timeline}"


run_scenario(run_test)
