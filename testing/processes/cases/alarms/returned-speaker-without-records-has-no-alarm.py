"""Ben may speak in a lift, but has selected another channel when his headset dies. He signs in on
a pooled device and selects the lift. That device's link passes its connection but drops its pings,
and then fails, so the listen-only Carl must get the alarm, like the speaker Anna.

--control powers the first headset off in order."""

import time

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1", "Gang 2"])
    cluster.run_ctl("channel", "add", "Lift", "--safety-critical")
    anna = cluster.create_personal_headset("Anna", ["Lift"]).start_process()
    ben = cluster.create_personal_headset("Ben", ["Lift", "Gang 1"], ["--badge", "B1"])
    carl = cluster.create_personal_headset("Carl")
    cluster.run_ctl("join", "Carl", "Lift", "--listen-only")
    pooled = cluster.create_pooled_headset("A17")
    for headset in (ben, carl, pooled):
        headset.start_process()
    ben.run_command("channel Gang 1")
    time.sleep(4)
    ben.stop_process() if is_control else ben.kill_process()
    time.sleep(6)
    anna.run_command("acknowledge")
    assert not carl.get_status()["lost_members"], "Carl has an early alarm"
    rule = f"ip saddr {pooled.address} udp length 175-230 counter drop"
    cluster.network.set_filter("pings", [rule])
    pooled.sign_in("B1")
    time.sleep(0.5)
    pooled.run_command("channel Lift")
    time.sleep(3)
    pooled.set_link(False)
    pooled.send_burst(4)
    for listener in (carl, anna):
        if not listener.get_status()["lost_members"]:
            return f"Ben's speech does not reach {listener.name}, who has no alarm"


run_scenario(run_test)
