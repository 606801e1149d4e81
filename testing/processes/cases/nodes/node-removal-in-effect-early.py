"""A relay's removal is not in effect while another relay, which still trusts it, is cut off.
--control omits the cut."""

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster()
    if not is_control:
        cluster.cut_network("relays", cluster.relays, cluster.controls)
    result = cluster.try_ctl("node", "remove", cluster.relays[0].name, "--confirm", "--wait")
    assert result.returncode in (0, 5), result.stderr
    return result.returncode != (0 if is_control else 5) and f"ctl exits with {result.returncode}"


run_scenario(run_test)
