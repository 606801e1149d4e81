"""Anna holds the pooled device D1, which plays a burst of Bo. She is signed out. `explain Bo D1`
for a time just after that must not say that the burst was not routed to D1.

--control leaves Anna signed in."""

import time

from testbed import ONE_SITE, format_time, run_scenario, wait_until


def run_case(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    cluster.run_ctl("channel", "add", "Crane", "--recorded")
    cluster.add_member("Bo", "Crane")
    cluster.run_ctl("user", "add", "Anna", "--badge", "1234567890")
    cluster.run_ctl("join", "Anna", "Crane")
    cluster.run_ctl("device", "add", "D1")
    cluster.run_ctl("device", "credentials", "D1", "--output", "D1.json")
    cluster.start_headset("D1", "off").run_command("sign-in 1234567890")
    bo = cluster.start_headset("Bo", frequency_hz=500)
    assert wait_until(lambda: cluster.get_json("device", "list")[0]["holder"] == "Anna")
    time.sleep(3)
    pressed_s = bo.talk(1.5)

    def get_reasons(time_s):
        arguments = ["explain", "Bo", "D1", "--at", format_time(time_s)]
        return " ".join(cluster.get_json(*arguments)["reasons"])

    assert wait_until(lambda: "headset played" in get_reasons(pressed_s + 0.5))
    if not is_control:
        cluster.run_ctl("device", "sign-out", "D1")
    time.sleep(3)
    reasons = get_reasons(time.time() - 1)
    return "which was not routed to D1" in reasons and f"D1 played the burst, but: {reasons}"


run_scenario(run_case)
