"""A lift's driver, whose headset only listens, is unmuted while he has no Wi-Fi. The signaller's
alarm for him must end when he returns. --control unmutes him after his return."""

import time

from testbed import run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.start_cluster()
    cluster.run_ctl("channel", "add", "Lift", "--safety-critical")
    signaller = cluster.create_personal_headset("Anna", ["Lift"], talk_mode="open")
    driver = cluster.create_personal_headset("Carl", ["Lift"], talk_mode="off")
    signaller.start_process()
    driver.start_process()
    cluster.run_ctl("mute", "Carl", "--wait", "--confirm")
    time.sleep(2)
    driver.set_link(False)
    assert signaller.wait_for_event("member_dropped", user="Carl"), "Anna has no alarm"
    time.sleep(0.5)
    if not is_control:
        cluster.run_ctl("unmute", "Carl")
    time.sleep(0.5)
    driver.set_link(True)
    if is_control:
        assert wait_until(lambda: driver.get_status()["is_link_up"], 10), "Carl has not returned"
        cluster.run_ctl("unmute", "Carl")
    if not wait_until(lambda: not signaller.get_status()["lost_members"], 15):
        return "Carl has returned, but Anna still has a member alarm for him"


run_scenario(run_test)
