"""A control node whose address changed while it was down must start with `--listen ADDRESS`."""

from testbed import run_scenario


def run_move(cluster, is_control):
    cluster.declare_nodes()
    node = cluster.nodes["control-1"]
    node.replace_address("192.0.2.11")
    cluster.launch_nodes()
    cluster.wait_for_changes("Gang 1")
    node.kill_process()
    node.replace_address("192.0.2.21")
    address = node.endpoint
    assert cluster.try_changes("Gang 2")
    cluster.run_ctl("node", "update", "control-1", "--address", address)
    cluster.run_ctl("node", "refresh")
    cluster.start_node(
        "control-1", "--listen", address, *(["--api-listen", address] if is_control else [])
    )
    if not cluster.wait_for_health(15):
        cluster.nodes["control-1"].print_log(4)
        return f"control-1 exited with {cluster.nodes['control-1'].process.poll()}"
    cluster.run_ctl("status", node="control-1")


run_scenario(run_move)
