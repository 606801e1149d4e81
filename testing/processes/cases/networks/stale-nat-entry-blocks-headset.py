"""A headset must reach both relays again after its router forwarded before its NAT rule was loaded.

Linux applies NAT only to a flow's first datagram, and each later one refreshes the entry. With
`--case standby`, only the entry for one relay is wrong, and speech must not stop.
`--control` loads the rule first."""

import time

from testbed import get_case, run_scenario, wait_until
from testbed.routed_host import RemoteHeadset, RoutedHost, declare_bridged_nodes

NAT_RULE = "add rule ip router postrouting oifname eth0 {} masquerade"
RECOVERY_TIMEOUT_S = 20


def run_test(cluster, is_control):
    declare_bridged_nodes(cluster)
    cabin, is_standby_case = RoutedHost(cluster, 11), get_case("both") == "standby"
    cabin.run_nft(NAT_RULE.format("udp dport 7403" if is_standby_case and not is_control else ""))
    cluster.launch_nodes()
    cluster.wait_for_changes("Spare")
    cluster.add_crew("Yard", "north", "Anna", "Ben")
    cluster.start_headset("Ben", "open")
    options = {"headset_type": RemoteHeadset, "host": cabin.host, "waits_until_ready": False}
    anna = cluster.start_headset("Anna", "off", **options)
    assert anna.wait_for_speech(15), "Anna hears nothing before the fault"
    if not is_standby_case:
        cabin.run_nft("flush chain ip router postrouting" * (not is_control))
        cabin.flush_nat_entries()
        time.sleep(1.5)
    cabin.run_nft(NAT_RULE.format(""))
    if not is_standby_case:
        time.sleep(1.5)
    start = time.monotonic()

    def count_sessions():
        loads = [node.get("load") or {} for node in cluster.get_json("status")["nodes"]]
        return sum(load.get("headset_count", 0) for load in loads)

    if not anna.wait_for_speech(RECOVERY_TIMEOUT_S):
        return f"no speech for {RECOVERY_TIMEOUT_S} s after the router works"
    if not wait_until(lambda: count_sessions() == 4, RECOVERY_TIMEOUT_S, 0.3):
        return f"no standby for {RECOVERY_TIMEOUT_S} s after the router works"
    print(f"recovered after {time.monotonic() - start:.1f} s")
    if is_standby_case and anna.find_events("link_lost"):
        return "the working flow was interrupted"


run_scenario(run_test)
