"""After `answer-emergency Ben` and a restart, an unnamed acknowledgement must not end Anna's
emergency. `--control` omits the restart."""

import time

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1", "Gang 2"])
    anna = cluster.create_personal_headset("Anna", ["Gang 1"]).start_process()
    ben = cluster.create_personal_headset("Ben", ["Gang 2"]).start_process()
    dora = cluster.create_personal_headset("Dora", user_options=["--dispatcher"]).start_process()
    for headset in [anna, ben]:
        headset.run_command("emergency")
        assert dora.wait_for_event("emergency", user=headset.name)
    time.sleep(0.5)
    assert dora.run_command("answer-emergency Ben")["event"] == "done"
    if not is_control:
        dora.kill_process()
        dora.start_process()
    time.sleep(2)
    print("Dora's talk button:", dora.get_selected_channels())
    dora.run_command("acknowledge-emergency")
    time.sleep(2)
    alerts = cluster.get_json("alert", "list")
    acknowledged = [alert["user_name"] for alert in alerts if alert["acknowledged_by"]]
    print("Acknowledged:", acknowledged)
    if "Anna" in acknowledged:
        return "Dora answered Ben, but her acknowledgement ended Anna's emergency"


run_scenario(run_test)
