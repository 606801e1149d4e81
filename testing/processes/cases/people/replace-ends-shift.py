"""`roster apply --replace` with real headsets: at once, undone, and scheduled across a restart of
the control nodes and a rename."""

import time

from testbed import CONTROLS, format_time, require, run_scenario

SCHEDULE_DELAY_S = 4


def list_members(cluster, channel):
    return [member["name"] for member in cluster.get_json("channel", "show", channel)["members"]]


def list_talk_channels(headset):
    return [channel["name"] for channel in headset.get_status()["channels"]]


def run_test(cluster, is_control):
    cluster.start_cluster(channels=["Spare"])
    channels = {
        "Gang": (["Day"], {}),
        "Lift": (["Driver", "Signaller"], {"safety_critical": True}),
        "Evacuation": (["Day?", "Driver?"], {"evacuation": True}),
    }
    cluster.create_routes(dict.fromkeys(["Day", "Night", "Driver", "Signaller"], "north"), channels)
    day, night, driver, signaller = map(
        cluster.start_headset, ["Day", "Night", "Driver", "Signaller"]
    )
    roster = cluster.directory / "night.csv"
    roster.write_text("Name;Channel;Listen\nNight;Gang;Evacuation\n")
    version = cluster.get_json("roster", "apply", "night.csv", "--replace", "--wait")["version"]
    assert list_talk_channels(day) == ["Evacuation"] and list_members(cluster, "Gang") == ["Night"]
    cluster.run_ctl("undo", str(version), "--wait")
    assert list_members(cluster, "Gang") == ["Day"]

    roster.write_text("Name;Channel\nNight;Gang\nDriver;Lift\n")
    refusal = cluster.try_ctl("roster", "apply", "night.csv", "--replace")
    assert "takes Signaller out" in refusal.stderr and list_members(cluster, "Gang") == ["Day"]
    at = format_time(time.time() + SCHEDULE_DELAY_S)
    schedule = cluster.get_json("roster", "apply", "night.csv", "--replace", "--at", at)
    cluster.run_ctl("user", "update", "Driver", "--name", "Crane driver")
    for name in CONTROLS:
        cluster.stop_node(name)
    for name in CONTROLS:
        cluster.start_node(name)
    require(lambda: list_talk_channels(night) == ["Gang"], "the night shift has its channel", 40)
    require(lambda: list_talk_channels(day) == ["Evacuation"], "the day shift has left")
    driver.require_event("talker_started", signaller.talk(0.5) - 1, talker="Signaller")
    cluster.run_ctl("schedule", "confirm", schedule["id"], "--wait")
    assert list_members(cluster, "Lift") == ["Crane driver"]


run_scenario(run_test)
