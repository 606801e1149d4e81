"""A cut-off site's control node starts an evacuation, keeps its roll call across its own restart,
marks a person as safe and gives the all-clear. The audit log has it all once the line returns.
A worker who signed out during the cut is off shift."""

from testbed import require, run_scenario, wait_until
from testbed.roll_call import check_states, list_audit_verbs


def run_test(cluster, _):
    cluster.start_cluster(("north", "south", "south"), {"north": 2, "south": 2})
    cluster.add_crew("Gang", "north", "Anna", "Bo")
    anna, bo = cluster.start_recorded_headsets("north", "Anna", "Bo", talk_mode="off")
    cluster.add_user("Leaver", options=["--site", "north", "--badge", "4711"])
    device = cluster.create_pooled_headset("Rack 1", talk_mode="off").start_process()
    device.sign_in("4711")
    local = {"node": "control-1"}
    north = [node for node in cluster.nodes.values() if node.site == "north"]
    cluster.cut_network("line", [*north, anna, bo, device])
    require(lambda: not cluster.get_json("status", **local)["has_majority"], "the majority is lost")
    device.write_command("sign-out")
    require(
        lambda: cluster.get_json("device", "list", "--stale", **local)[0]["locked"],
        "the device is locked",
    )

    if (result := cluster.try_ctl("evacuation", "start", "north", **local)).returncode != 0:
        return f"the start failed: {result.stderr}"
    if not all(headset.wait_for_event("evacuation_started") for headset in [anna, bo]):
        return "a headset at the cut-off site did not sound the evacuation"
    anna.run_command("confirm-evacuation")
    require(
        lambda: (
            not cluster.get_json("evacuation", "status", "north", node="control-2")[
                "site_reachable"
            ]
        ),
        "the majority has noticed the cut",
    )
    cluster.run_ctl("evacuation", "mark-safe", "north", "Bo", "Rack 1")
    cluster.run_ctl("evacuation", "mark-safe", "north", "Rack 1", "Anna", "--undo")
    expected = {"Anna": "confirmed", "Bo": "marked_safe", "Rack 1": "played"}
    if failure := check_states(cluster, "north", expected, "during the cut", **local):
        return failure
    cluster.stop_node("control-1")
    cluster.start_node("control-1")
    if failure := check_states(cluster, "north", expected, "after a restart", **local):
        return failure
    status_command = ["evacuation", "status", "north"]
    if not wait_until(
        lambda: "warning" in cluster.run_ctl(*status_command, node="control-2").stderr
    ):
        return "the other side does not warn that the site is cut off"
    if (
        "nothing was ended"
        not in cluster.try_ctl("evacuation", "end", "north", node="control-2").stderr
    ):
        return "the other side reports an all-clear that it did not give"
    # `ctl` prefers the majority, and must find the node that hears the site.
    if failure := check_states(cluster, "north", expected, "through all nodes"):
        return failure
    cluster.run_ctl("evacuation", "end", "north")
    bo.require_event("evacuation_ended")

    cluster.heal_network("line")
    verbs = [("token:admin", verb) for verb in ["start", "mark", "mark", "unmark", "end"]]
    if not wait_until(lambda: list_audit_verbs(cluster) == verbs, 60, 0.5):
        return f"the audit log has {list_audit_verbs(cluster)}"
    return check_states(cluster, "north", expected, "after the line's return", node="control-2")


run_scenario(run_test)
