"""A router must be able to fragment each voice datagram for a link with an MTU of 576.

The listener hears 16 talkers, whose frames share datagrams."""

import subprocess
import time

from testbed import run_scenario, wait_until
from testbed.routed_host import RemoteHeadset, RoutedHost, declare_bridged_nodes

TALKERS = [f"talker-{index}" for index in range(16)]


def run_test(cluster, is_control):
    def count_packets(name):
        command = [*cabin.router.prefix, "nstat", "-asz", name]
        return int(subprocess.check_output(command, text=True).split()[2])

    declare_bridged_nodes(cluster)
    cabin = RoutedHost(cluster, 11)
    cabin.add_return_route()
    cabin.router.run_shell("ip link set lan0 mtu 576")
    cabin.host.run_shell("ip link set eth0 mtu 576")
    cluster.launch_nodes()
    cluster.wait_for_changes("Spare")
    channels = {f"crane-{name}": ([name, "Anna?"], {}) for name in TALKERS}
    cluster.create_routes(dict.fromkeys(["Anna", *TALKERS], "north"), channels)
    anna = cluster.start_headset("Anna", "off", headset_type=RemoteHeadset, host=cabin.host)
    time.sleep(1)
    start_count = count_packets("IpFragOKs")
    for name in TALKERS:
        cluster.start_headset(name, "open", waits_until_ready=False)
    assert anna.wait_for_speech(15), "Anna hears nothing"
    has_long_datagrams = wait_until(
        lambda: count_packets("IpFragFails") or count_packets("IpFragOKs") > start_count + 20
    )
    assert has_long_datagrams, "no datagram exceeded the MTU"
    if dropped_count := count_packets("IpFragFails"):
        return f"the router dropped {dropped_count} datagrams that forbid fragmentation"


run_scenario(run_test)
