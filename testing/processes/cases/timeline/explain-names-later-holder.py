"""Anna signs in on the pooled device D1 in the middle of Bo's burst. `explain Bo D1` for the
burst's start, when D1 had no holder, must not say that Anna held it then.

--control omits the sign-in."""

import time

from testbed import format_time, run_scenario, wait_until


def run_case(cluster, is_control):
    cluster.start_sites({"north": ["control-1", "relay-1", "relay-2", "recorder-1", "recorder-2"]})
    cluster.run_ctl("channel", "add", "Crane", "--recorded")
    cluster.add_member("Bo", "Crane")
    cluster.run_ctl("user", "add", "Anna", "--badge", "1234567890")
    cluster.run_ctl("join", "Anna", "Crane")
    cluster.run_ctl("device", "add", "D1")
    cluster.run_ctl("device", "credentials", "D1", "--output", "D1.json")
    device = cluster.start_headset("D1", "off")
    bo = cluster.start_headset("Bo", frequency_hz=500)
    time.sleep(3)
    bo.run_command("press")
    pressed_s = time.time()
    time.sleep(4)
    if not is_control:
        device.run_command("sign-in 1234567890")
        assert wait_until(lambda: cluster.get_json("device", "list")[0]["holder"] == "Anna")
    time.sleep(2)
    bo.run_command("release")
    released_s = time.time()

    def has_whole_burst():
        events = cluster.get_timeline("Crane", pressed_s - 1, released_s + 1)["events"]
        return any(event["kind"] == "burst" for event in events)

    assert wait_until(has_whole_burst)
    arguments = ["explain", "Bo", "D1", "--at", format_time(pressed_s + 0.5)]
    reasons = " ".join(cluster.get_json(*arguments)["reasons"])
    assert "with no holder" in reasons and "Bo spoke" in reasons, reasons
    return "Anna held D1 during" not in reasons and "Anna held D1" in reasons and reasons


run_scenario(run_case)
