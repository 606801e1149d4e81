"""A channel's volume, its floor and its ducking rule must apply to all speech heard on it.

`--control` makes the talker a member of the listener's channel instead of patching it in.
"""

import time

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster()
    talkers = ["Ben"] if is_control else []
    cluster.create_routes(
        dict.fromkeys(["Anna", "Ben", "Cora", "Dora"], "north"),
        {
            "Crane": (["Anna"] + talkers, {"safety_critical": True}),
            "Yard": (["Cora"] + talkers, {}),
            "Deck": ([] if is_control else ["Ben"], {}),
            "Dispatch": (["Dora", "Anna?"], {"priority": True}),
        },
    )
    anna, cora = (
        cluster.start_headset("Anna", "off", is_recorded=True),
        cluster.start_headset("Cora", "off", is_recorded=True),
    )
    ben, dora = (
        cluster.start_headset("Ben", "open", is_recorded=True),
        cluster.start_headset("Dora", "ptt", is_recorded=True),
    )
    if is_control:
        ben.run_command("channel Crane")
    else:
        cluster.run_ctl("patch", "add", "Crane", "Deck", "Yard", "--wait", "--confirm")
    time.sleep(1.5)
    reference_db = anna.measure_gain_db(ben)
    assert abs(reference_db) < 3, f"Anna hears Ben at {reference_db} dB"
    print(
        "Anna's screen:",
        {
            channel["name"]: [talker["name"] for talker in channel["talkers"]]
            for channel in anna.get_status()["channels"]
        },
    )
    dora.run_command("press")
    time.sleep(0.5)
    ducked_db = anna.measure_gain_db(ben)
    dora.run_command("release")
    anna.run_command("volume 0")
    time.sleep(1)
    floor_db = anna.measure_gain_db(ben)
    if is_control:
        ben.run_command("channel Yard")
    cora.run_command("volume 0 Yard")
    time.sleep(0.5)
    silenced_db = cora.measure_gain_db(ben)
    cora.run_command("volume 200 Yard")
    time.sleep(0.5)
    raised_db = cora.measure_gain_db(ben)
    print(
        f"Crane under priority speech: {ducked_db} dB; Crane at master volume 0: {floor_db} dB; "
        f"Yard at volume 0: {silenced_db} dB; Yard at volume 200: {raised_db} dB"
    )
    failures = {
        "speech on Crane is ducked": ducked_db < -6,
        "speech on Crane is below the floor": floor_db < -18,
        "the volume of Yard has no effect": silenced_db > -40 or raised_db < 6,
    }
    return "; ".join(text for text, is_failed in failures.items() if is_failed)


run_scenario(run_test)
