"""A control node that is cut off from a site's relays must not report that site as unreachable
while its peers reach it. --control omits the cut."""

from testbed import run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.start_cluster(relay_counts={"north": 2, "south": 2})
    control, peer, _ = cluster.controls

    def is_site_unreachable(node):
        problems = cluster.api.get_reply("/v1/status", nodes=[node])["problems"]
        return any(problem["kind"] == "site_unreachable" for problem in problems)

    assert wait_until(lambda: not any(map(is_site_unreachable, [control, peer])))
    if not is_control:
        cluster.cut_network("south", [control], cluster.relays[2:])
    is_reported = wait_until(lambda: is_site_unreachable(control), 10)
    assert not is_site_unreachable(peer)
    return is_reported and f"{control.name} reports site_unreachable, but {peer.name} does not"


run_scenario(run_test)
