"""Anna, a lift's signaller, signs out of her pooled device, and the driver loses his Wi-Fi. When
she signs in again, she must get the member alarm. --control leaves her signed in."""

import time

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster()
    cluster.run_ctl("channel", "add", "Lift", "--safety-critical")
    cluster.run_ctl("user", "add", "Anna", "--badge", "B1")
    cluster.run_ctl("join", "Anna", "Lift")
    driver = cluster.create_personal_headset("Carl")
    cluster.run_ctl("join", "Carl", "Lift", "--listen-only")
    driver.start_process()
    device = cluster.create_pooled_headset("A17").start_process()
    device.sign_in("B1")
    time.sleep(2)
    if not is_control:
        device.run_command("sign-out")
    time.sleep(1)
    driver.set_link(False)
    time.sleep(3)
    if not is_control:
        device.sign_in("B1")
    if not device.wait_for_event("member_dropped", user="Carl"):
        return "Carl is cut off, but Anna has no member alarm"


run_scenario(run_test)
