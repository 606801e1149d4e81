"""A file plays once, whole, under its name, to the channel's members at both sites and to no one
else. It sounds no cue, is audited, and leaves no user. A lift, a bad file, a second announcement
and another site's dispatcher are refused, and a mute stops it."""

import json
import time
from types import SimpleNamespace

from testbed import run_scenario, wait_until
from testbed.audio import write_tone_file

TONE = SimpleNamespace(frequency_hz=1500)
DURATION_S = 3


def run_test(cluster, _is_control):
    def has_talker(name):
        return name in json.dumps(cluster.get_json("user", "list"))

    cluster.start_cluster(("north",) * 3, {"north": 2, "south": 1})
    users = {"Anna": "north", "Bo": "south", "Carl": "north"}
    channels = {
        "Yard": (["Anna", "Bo"], {"site": "north"}),
        "Lift": (["Carl"], {"safety_critical": True}),
    }
    cluster.create_routes(users, channels)
    anna, carl = cluster.start_recorded_headsets("north", "Anna", "Carl")
    [bo] = cluster.start_recorded_headsets("south", "Bo")
    for name, duration_s in [("short", DURATION_S), ("long", 50), ("endless", 56)]:
        write_tone_file(cluster.directory / f"{name}.wav", TONE.frequency_hz, duration_s)
    token = cluster.get_json("token", "add", "desk", "--role=dispatcher", "--site=south")["token"]
    version, start = cluster.get_json("status")["version"], time.time()
    for arguments, expected in [
        (["Lift", "short.wav"], "safety-critical"),
        (["Yard", "port/cluster.json"], "is not WAV"),
        (["Yard", "endless.wav"], "at most 55 s"),
        (["Quay", "short.wav"], "Quay"),
        (["Yard", "short.wav", "--name=Anna"], "Anna"),
        (["Yard", "short.wav", f"--token={token}"], "outside the sites"),
    ]:
        result = cluster.try_ctl("announce", *arguments)
        if result.returncode == 0 or expected not in result.stderr:
            return f"announce {arguments} printed {result.stdout}{result.stderr}"
    if cluster.get_json("status")["version"] != version:
        return "a refused announcement changed the routes"

    command = ["announce", "yard", "short.wav", "--name=Weather", "--key=once"]
    repeats = [cluster.get_json(*command, node=node.name)["repeated"] for node in cluster.controls]
    if not wait_until(lambda: not has_talker("Weather"), 15):
        return "the talker remains"
    repeats.append(cluster.get_json(*command)["repeated"])
    if repeats != [False, True, True, True]:
        return f"the attempts report {repeats} as repeated"
    time.sleep(1)
    for headset, expected_count in [(anna, 1), (bo, 1), (carl, 0)]:
        bursts = headset.find_events("talker_started", talker="Weather")
        audible_s = headset.measure_audible_s(TONE, start, time.time())
        cluster.print_step(f"{headset.name} heard {audible_s} s")
        if len(bursts) != expected_count or abs(audible_s - expected_count * DURATION_S) > 1:
            return f"{headset.name} heard {len(bursts)} bursts, and {audible_s} s"

    talker = cluster.get_json("announce", "Yard", "long.wav")["talker"]
    anna.require_event("talker_started", talker=talker)
    if "still playing" not in cluster.try_ctl("announce", "Yard", "short.wav").stderr:
        return "a second announcement was not refused"
    cluster.run_ctl("mute", talker)
    if not wait_until(lambda: not has_talker(talker), 15):
        return "a mute did not end the announcement"

    def is_audited():
        log = json.dumps(cluster.get_json("audit", "--administration"))
        return "of 3.0 s to" in log and "cut off" in log

    if not wait_until(is_audited, 15):
        return "the audit log lacks an announcement, or its interruption"
    cues = [cue for headset in (anna, bo, carl) for cue in headset.list_cues(start)]
    if cues:
        return f"the headsets played the cues {cues}"

    cluster.run_ctl("announce", "Yard", "long.wav")
    carl.run_command(f"call {talker}")
    if not carl.wait_for_event("request_refused"):
        return "a call to the talker was not refused"
    version = cluster.get_json("channel", "remove", "Yard")["version"]
    assert wait_until(lambda: not has_talker(talker), 15)
    result = cluster.try_ctl("undo", str(version))
    return f"the channel's removal cannot be undone: {result.stderr}" if result.returncode else None


run_scenario(run_test)
