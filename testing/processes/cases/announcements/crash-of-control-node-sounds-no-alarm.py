"""The control node that plays a file to a lift's crew, on a priority channel, crashes. No one gets
a cue, a retry on another node plays nothing, and the talker expires. An emergency meanwhile does
not count the talker as a listener."""

import json
import time

from testbed import run_scenario, wait_until
from testbed.audio import write_tone_file
from testbed.starvation import StarvationMeter


def run_test(cluster, _is_control):
    cluster.start_cluster()
    channels = {
        "Lift": (["Anna", "Bo"], {"safety_critical": True}),
        "All call": (["Anna?", "Bo?"], {"priority": True}),
        "Shed": (["Carl"], {}),
    }
    cluster.create_routes(dict.fromkeys(["Anna", "Bo", "Carl"], "north"), channels)
    anna, bo, carl = cluster.start_recorded_headsets("north", "Anna", "Bo", "Carl")
    write_tone_file(cluster.directory / "tone.wav", 1500, 6)
    leader = cluster.get_json("status")["leader"]
    [player, other] = [node.name for node in cluster.controls if node.name != leader]
    anna.send_burst()
    start, meter = time.time(), StarvationMeter([*cluster.relays, anna, bo])
    cluster.run_ctl("announce", "Shed", "tone.wav", node=other)
    carl.run_command("emergency")
    if not carl.wait_for_event("cue", start, cue="no_listeners", timeout_s=4):
        return "an announcement counts as a listener of an emergency"
    command = ["announce", "All call", "tone.wav", "--name=Weather", "--key=once"]
    cluster.run_ctl(*command, node=player)
    bo.require_event("talker_started", talker="Weather")
    anna.run_command("press")
    cluster.stop_node(player)
    if not cluster.get_json(*command, node=other)["repeated"]:
        return "a retry played the file again"
    if not wait_until(lambda: "Weather" not in json.dumps(cluster.get_json("user", "list")), 50):
        return "the talker remains"
    time.sleep(1)
    cues = anna.list_cues(start) + bo.list_cues(start)
    wait_s = meter.measure_longest_wait_s()
    if wait_s > (time.time() - start) / 5 and not any(
        headset.find_events(kind, start, user="Weather")
        for headset in (anna, bo)
        for kind in ("member_dropped", "member_left")
    ):
        print(f"a thread has waited {wait_s:.1f} s for a CPU; the cues were {cues}")
        cues = [cue for cue in cues if cue not in ("member_dropped", "not_heard")]
    return f"the lift's headsets played the cues {cues}" if cues else None


run_scenario(run_test)
