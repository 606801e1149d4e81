"""Ben, a lift's listener, has a flat battery, and signs in on a pooled device. The speak
right later passes to him. He is online and heard, so the listen-only driver must have no alarm.

--case driver passes the right to the driver instead. --control powers the first headset off in
order."""

import sys
import time

from testbed import run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1", "Gang 2"])
    cluster.run_ctl("channel", "add", "Lift", "--safety-critical")
    signaller = cluster.create_personal_headset("Anna", ["Lift"]).start_process()
    driver = cluster.create_personal_headset("Carl")
    first = cluster.create_personal_headset("Ben", user_options=["--badge", "B1"])
    for name in ("Ben", "Carl"):
        cluster.run_ctl("join", name, "Lift", "--listen-only")
    second = cluster.create_pooled_headset("A17").start_process()
    first.start_process()
    driver.start_process()
    time.sleep(3)
    if is_control:
        first.stop_process()
    else:
        first.kill_process()
        assert signaller.wait_for_event("member_dropped", user="Ben"), "Anna has no alarm"
    # He walks to the charging rack.
    time.sleep(5)
    second.sign_in("B1")
    time.sleep(3)
    signaller.run_command("acknowledge")
    # The relays end the first headset's sessions after 15 s.
    time.sleep(17)
    assert not driver.find_events("member_dropped"), "Carl has an alarm before the handover"
    start_index = len(driver.events)
    talker, listener = (driver, second) if "driver" in sys.argv else (second, driver)
    name = "Carl" if talker is driver else "Ben"
    cluster.run_ctl("join", name, "Lift", "--wait")
    talker.run_command("channel Lift")
    talker.run_command("press")
    assert listener.wait_for_event("talker_started"), f"{name} is not heard"
    if wait_until(
        lambda: driver.find_events("member_dropped", start_index=start_index, user="Ben"), 6
    ):
        time.sleep(12)
        return (
            f"{name} is heard, but Carl has a member alarm for Ben;"
            f" cues: {driver.list_cues(start_index=start_index)}"
        )


run_scenario(run_test)
