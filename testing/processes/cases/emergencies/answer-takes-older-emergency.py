"""`answer-emergency` takes the newest open emergency. `--control` keeps the dispatcher's headset
running while both are raised; otherwise it starts afterwards."""

import time

from testbed import run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1", "Gang 2"])
    # Relays deliver held alerts in the order of user ids, so Ben's arrives first.
    ben = cluster.create_personal_headset("Ben", ["Gang 1"]).start_process()
    anna = cluster.create_personal_headset("Anna", ["Gang 2"]).start_process()
    dora = cluster.create_personal_headset("Dora", [], ["--dispatcher"])
    if is_control:
        dora.start_process()
    for sender in (anna, ben):
        sender.run_command("emergency")
        assert sender.wait_for_event("emergency", user=sender.name), "no relay has the alert"
        time.sleep(3)
    if not is_control:
        dora.start_process()
    assert wait_until(
        lambda: sum(bool(row["emergency_of"]) for row in dora.get_status()["channels"]) == 2, 15
    ), "Dora lacks an emergency's channel"
    dora.run_command("answer-emergency")
    selected = wait_until(dora.get_selected_channels, 15)
    if selected != ["emergency of Ben"]:
        return f"Ben's emergency is 3 s newer than Anna's, but answer-emergency selected {selected}"


run_scenario(run_test)
