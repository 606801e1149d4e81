"""`ctl node replace` of a running control node must print the successor's token.

--control stops each node first."""

from cluster_fixture import Cluster, run_scenario


def replace_nodes(is_control):
    cluster = Cluster().start_cluster()
    for index, name in enumerate(cluster.get_names("control") * 3):
        if is_control:
            cluster.stop_node(name)
            assert cluster.wait_for_changes(f"Gang {index}")
        try:
            cluster.enrol_node(name, "control", "replace", name)
        except AssertionError as error:
            if "no token yet" in str(error):
                return str(error)
            raise
        cluster.start_node(name)
        assert cluster.wait_for_health(), f"the replacement of {name} is not healthy"
    return None


run_scenario(replace_nodes)
