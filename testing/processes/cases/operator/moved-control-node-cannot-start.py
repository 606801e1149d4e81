"""A control node whose address changed while it was down must start with `--listen ADDRESS`."""

from cluster_fixture import Cluster, remove_address, run_scenario


def run_move(is_control):
    cluster = Cluster().start_cluster()
    cluster.stop_node("control-1")
    remove_address(cluster.addresses["control-1"].split(":")[0])
    address = cluster.allocate_address("control-1")
    assert cluster.wait_for_changes("Gang 2")
    cluster.run_ctl("node", "update", "control-1", "--address", address)
    cluster.run_ctl("node", "refresh")
    cluster.start_node(
        "control-1", "--listen", address, *(["--api-listen", address] if is_control else [])
    )
    if not cluster.wait_for_health(15):
        cluster.print_log("control-1", 4)
        return f"control-1 exited with {cluster.processes['control-1'].poll()}"
    cluster.run_ctl("status", node="control-1")


run_scenario(run_move)
