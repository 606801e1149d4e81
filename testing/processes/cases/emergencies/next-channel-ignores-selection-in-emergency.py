"""`next-channel` advances from the selected channel during an emergency's open microphone.
`--control` raises no emergency."""

import time

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1", "Gang 2"])
    cluster.run_ctl("channel", "add", "Lift")
    anna = cluster.create_personal_headset("Anna", ["Gang 1", "Gang 2", "Lift"]).start_process()
    cluster.create_personal_headset("Ben", ["Gang 1", "Gang 2", "Lift"]).start_process()
    anna.run_command("channel Gang 2")
    if not is_control:
        anna.run_command("emergency")
    time.sleep(2)
    anna.run_command("next-channel")
    anna.send_burst()
    if not anna.find_events("burst_started", channel="Lift"):
        return (
            "next-channel went from Gang 2 to"
            f" {anna.find_events('channel_selected')[-1]['channel']}, expected Lift"
        )


run_scenario(run_test)
