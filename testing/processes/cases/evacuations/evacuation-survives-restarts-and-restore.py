"""An evacuation and its roll call survive a reboot of every node, a rename, and the restore of an
earlier backup. A backup from its middle does not start it again, nor does a repeated request."""

from testbed import require, run_scenario, wait_until
from testbed.roll_call import check_states, get_states


def is_active(cluster):
    return cluster.get_json("evacuation", "status", "north")["active"]


def run_test(cluster, _):
    cluster.start_cluster()
    cluster.add_crew("Gang", "north", "Anna", "Bo", "Late")
    late = cluster.create_headset("Late", "off")
    anna, bo = cluster.start_recorded_headsets("north", "Anna", "Bo", talk_mode="off")
    cluster.run_ctl("backup", "--output", "before.backup")
    start = ["evacuation", "start", "north", "--key", "first"]
    cluster.run_ctl(*start)
    anna.require_event("evacuation_started")
    anna.run_command("confirm-evacuation")
    expected = {"Anna": "confirmed", "Bo": "played"}
    if failure := check_states(cluster, "north", expected, "at first"):
        return failure
    anna.stop_process()
    cluster.run_ctl("backup", "--output", "during.backup")

    for name, node in cluster.nodes.items():
        cluster.stop_node(name)
        node.erase_runtime_record()
    for name in cluster.nodes:
        cluster.start_node(name)
    assert cluster.wait_for_health(60)
    cluster.run_ctl("restore", "before.backup", "--confirm")
    cluster.run_ctl("user", "update", "Bo", "--name", "Bodil")
    if not late.start_process().wait_for_event("evacuation_started"):
        return "a headset that started after the reboot and the restore did not sound it"
    expected = {"Anna": "confirmed", "Bodil": "played", "Late": "played"}
    if failure := check_states(cluster, "north", expected, "after the reboot and the restore"):
        return failure
    if bo.find_events("evacuation_ended") or not is_active(cluster):
        return "the evacuation ended with no all-clear"

    end = ["evacuation", "end", "north", "--key", "all-clear"]
    cluster.run_ctl(*end)
    bo.require_event("evacuation_ended")
    cluster.run_ctl("restore", "during.backup", "--confirm")
    if "use a new key" not in cluster.try_ctl(*start).stderr:
        return "a repeated start reports success after its all-clear"
    require(lambda: cluster.try_changes("Probe"), "the restore is complete")
    if is_active(cluster) or len(bo.find_events("evacuation_started")) != 1:
        return "the evacuation started again"

    cluster.run_ctl("evacuation", "start", "north")
    require(lambda: "Late" in get_states(cluster, "north"), "Late is listed")
    cluster.run_ctl("user", "remove", "Late", "--confirm")
    cluster.run_ctl("evacuation", "mark-safe", "north", "Late")
    cluster.run_ctl(*end)
    if not is_active(cluster):
        return "a repeated all-clear ended a later evacuation"
    if not wait_until(lambda: 'mark "Late"' in cluster.run_ctl("audit", "--administration").stdout):
        return "the audit log does not name the removed user who was marked"


run_scenario(run_test)
