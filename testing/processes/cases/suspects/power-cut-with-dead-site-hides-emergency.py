"""After every node reboots and one site's relays stay down, the API must list an emergency
from a running site.

--voter leaves control-3 down instead, and --minority control-2 too. With --site, only control-1 and
the relays of its site start; with --lone, only one of those relays.
--control starts every node."""

import sys
import time

from cluster_fixture import Cluster, run_scenario, wait_until


def run_power_cut(is_control):
    cluster = Cluster().start_cluster(sites=("north", "south", "east", "west"))
    sender = cluster.start_headset(cluster.add_member("Anna"))
    assert cluster.wait_for_health()
    time.sleep(2)
    down_names = ["control-3"] if "--voter" in sys.argv else ["west-1", "west-2"]
    if "--minority" in sys.argv:
        down_names = ["control-2", "control-3"]
    if "--site" in sys.argv:
        down_names = set(cluster.roles) - {"control-1", "north-1", "north-2"}
    if "--lone" in sys.argv:
        down_names = set(cluster.roles) - {"control-1", "north-1"}
    for name in cluster.roles:
        cluster.stop_node(name)
        cluster.erase_runtime_record(name)
    for name in cluster.roles:
        if is_control or name not in down_names:
            cluster.start_node(name)
    time.sleep(15)
    sender.send_command("emergency")
    is_listed = wait_until(
        lambda: "Anna" in cluster.try_ctl("alert", "list", is_quiet=True).stdout, 20
    )
    print(*sender.events[-4:], sep="\n")
    result = cluster.try_ctl("alert", "list")
    cluster.try_ctl("status")
    return not is_listed and f"the emergency is not listed after 20 s: {result.stderr.strip()}"


run_scenario(run_power_cut)
