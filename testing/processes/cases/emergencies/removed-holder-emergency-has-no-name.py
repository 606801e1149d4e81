"""An emergency names its sender or its device. The holder of a pooled device is removed while the
device is out of reach; `--control` omits the removal. With `--voice`, the dispatcher must also get
its voice channel."""

import sys

from testbed import run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1", "Gang 2"])
    dora = cluster.create_personal_headset("Dora", [], ["--dispatcher"]).start_process()
    cluster.add_user("Temp", ["Gang 1"], ["--badge", "T1"])
    pooled = cluster.create_pooled_headset("A17").start_process()
    pooled.sign_in("T1")
    pooled.set_link(False)
    if not is_control:
        cluster.run_ctl("user", "remove", "Temp")
        # A later change in Dora's view shows that the relays have the removal.
        cluster.run_ctl("join", "Dora", "Gang 2")
        assert dora.wait_for_event("view_applied", channels=["Gang 2"]), "Dora has no new view"
    pooled.run_command("emergency")
    pooled.set_link(True)
    assert dora.wait_for_event("emergency", timeout_s=30), "Dora got no emergency"

    def list_names():
        return [alert["user_name"] for alert in cluster.get_json("alert", "list")]

    assert wait_until(list_names, 15), "no control node lists the emergency"
    if not wait_until(lambda: {"Temp", "A17"} & set(list_names()), 5):
        return (
            f"the emergency from A17 names nobody: ctl alert list has {list_names()}, and Dora's"
            f" headset has {dora.get_status()['emergencies']}"
        )
    if "--voice" in sys.argv and not wait_until(
        lambda: any(row["emergency_of"] for row in dora.get_status()["channels"]), 5
    ):
        return "Dora cannot answer the emergency from A17"


run_scenario(run_test)
