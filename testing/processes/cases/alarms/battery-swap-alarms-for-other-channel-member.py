"""Dora has a lift's speak right, but has selected another channel, so she only listens. She loses
power, and the signaller acknowledges that. The listen-only driver later swaps his battery, and must
still have no alarm for her. --control leaves his restart out."""

import time

from testbed import run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1", "Gang 2"])
    cluster.run_ctl("channel", "add", "Lift", "--safety-critical")
    signaller = cluster.create_personal_headset("Anna", ["Lift"])
    dora = cluster.create_personal_headset("Dora", ["Gang 1", "Lift"])
    driver = cluster.create_personal_headset("Carl")
    cluster.run_ctl("join", "Carl", "Lift", "--listen-only")
    for headset in (signaller, dora, driver):
        headset.start_process()
    dora.run_command("channel Gang 1")
    time.sleep(3)
    dora.kill_process()
    assert signaller.wait_for_event("member_dropped", user="Dora"), "Anna has no alarm"
    signaller.run_command("acknowledge")
    # The relays end Dora's sessions after 15 s.
    time.sleep(20)
    assert not driver.find_events("member_dropped"), "Carl has an alarm before his restart"
    start_index = len(driver.events)
    if not is_control:
        driver.kill_process()
        driver.start_process()
    if wait_until(
        lambda: driver.find_events("member_dropped", start_index=start_index, user="Dora"), 8
    ):
        time.sleep(10)
        return (
            f"Carl has a member alarm for Dora; cues: {driver.list_cues(start_index=start_index)}"
        )


run_scenario(run_test)
