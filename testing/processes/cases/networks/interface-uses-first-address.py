"""With --interface, a headset must connect although the first address has no route to the relays.

With `--case policy`, only a source rule has the route, so the kernel does not select the address.
`--control` omits the first address."""

from testbed import get_case, run_scenario
from testbed.routed_host import RemoteHeadset, RoutedHost, declare_bridged_nodes


def run_test(cluster, is_control):
    declare_bridged_nodes(cluster)
    cabin, table = RoutedHost(cluster, 11), "7" if get_case("") == "policy" else "main"
    cabin.add_return_route()
    cabin.host.run_shell(f"""ip address flush dev eth0
        {"" if is_control else "ip address add 192.168.7.2/24 dev eth0"}
        ip address add 10.0.11.2/24 dev eth0; ip rule add from 10.0.11.2 lookup {table}
        ip route add default via 10.0.11.1 table {table}""")
    cluster.launch_nodes()
    cluster.wait_for_changes("Spare")
    cluster.add_crew("Yard", "north", "Anna", "Ben")
    cluster.start_headset("Ben", "open")
    options = {"headset_type": RemoteHeadset, "host": cabin.host, "waits_until_ready": False}
    anna = cluster.start_headset("Anna", "off", options=["--interface", "eth0"], **options)
    if not anna.wait_for_speech(20):
        return "no speech for 20 s"


run_scenario(run_test)
