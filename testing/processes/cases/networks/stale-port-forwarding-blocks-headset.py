"""A headset must reach a relay whose router got its port forwarding after the headset's first dial.

Each retry refreshes the entry that has no forwarding. `--control` loads the rule first."""

import time

from testbed import run_scenario, wait_until
from testbed.remote_host import RemoteHost
from testbed.routed_host import RemoteHeadset, RoutedHost, declare_bridged_nodes

FORWARDING_RULE = "add rule ip router prerouting iifname eth0 {} udp dport 7403 dnat to 10.0.11.2"


def run_test(cluster, is_control):
    declare_bridged_nodes(cluster)
    site, host, relay = RoutedHost(cluster, 11), RemoteHost(cluster, 21), cluster.nodes["north-1"]
    site.run_nft("add rule ip router postrouting oifname eth0 masquerade")
    site.run_nft(FORWARDING_RULE.format("" if is_control else f"ip saddr != {host.address}"))
    relay.command_prefix = site.host.prefix
    relay.settings = {"address": "192.0.2.11:7403", "listen": "0.0.0.0:7403"}
    cluster.launch_nodes()
    cluster.wait_for_changes("Spare")
    cluster.add_crew("Yard", "north", "Anna", "Ben")
    cluster.start_headset("Ben", "open", headset_type=RemoteHeadset, host=RemoteHost(cluster, 22))
    options = {"headset_type": RemoteHeadset, "host": host, "waits_until_ready": False}
    anna = cluster.start_headset("Anna", "off", **options)
    assert anna.wait_for_speech(15), "Anna hears nothing through north-2"
    site.run_nft(FORWARDING_RULE.format(""))
    start = time.monotonic()

    def has_both_headsets():
        nodes = cluster.get_json("status")["nodes"]
        load = next(node.get("load") or {} for node in nodes if node["name"] == "north-1")
        return load.get("headset_count") == 2

    if not wait_until(has_both_headsets, 20, 0.3):
        return "north-1 lacks a headset for 20 s after its router works"
    print(f"recovered after {time.monotonic() - start:.1f} s")


run_scenario(run_test)
