"""After every node reboots and one site's relays stay down, the API must list an emergency
from a running site.

--voter leaves control-3 down instead, and --minority control-2 too. With --site, only control-1 and
the relays of its site start; with --lone, only one of those relays.
--control starts every node."""

import sys
import time

from testbed import run_scenario, wait_until


def run_power_cut(cluster, is_control):
    sites = ["north", "south", "east", "west"]
    cluster.start_cluster(sites[:3], dict.fromkeys(sites, 2), channels=["Gang 1"])
    cluster.add_member("Anna", "Gang 1")
    sender = cluster.start_headset("Anna", "off")
    assert cluster.wait_for_health()
    time.sleep(2)
    down_names = ["control-3"] if "--voter" in sys.argv else ["west-1", "west-2"]
    if "--minority" in sys.argv:
        down_names = ["control-2", "control-3"]
    if "--site" in sys.argv:
        down_names = set(cluster.nodes) - {"control-1", "north-1", "north-2"}
    if "--lone" in sys.argv:
        down_names = set(cluster.nodes) - {"control-1", "north-1"}
    for name in cluster.nodes:
        cluster.stop_node(name)
        cluster.nodes[name].erase_runtime_record()
    for name in cluster.nodes:
        if is_control or name not in down_names:
            cluster.start_node(name)
    time.sleep(15)
    sender.run_command("emergency")
    is_listed = wait_until(lambda: "Anna" in cluster.try_ctl("alert", "list").stdout, 20)
    print(*sender.events[-4:], sep="\n")
    result = cluster.try_ctl("alert", "list")
    cluster.try_ctl("status")
    return not is_listed and f"the emergency is not listed after 20 s: {result.stderr.strip()}"


run_scenario(run_power_cut)
