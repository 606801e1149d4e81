"""`ctl node replace` of a running control node must print the successor's token.

--control stops each node first."""

from testbed import CONTROLS, run_scenario


def replace_nodes(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1"])
    for index, name in enumerate(CONTROLS * 3):
        if is_control:
            cluster.stop_node(name)
            assert cluster.try_changes(f"Gang {index}")
        try:
            cluster.enrol_node(name, "replace", name)
        except AssertionError as error:
            if "no token yet" in str(error):
                return str(error)
            raise
        cluster.start_node(name)
        assert cluster.wait_for_health(), f"the replacement of {name} is not healthy"
    return None


run_scenario(replace_nodes)
