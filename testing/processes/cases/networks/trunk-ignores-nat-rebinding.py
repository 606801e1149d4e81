"""Speech between two relays must resume within 1 s after the NAT of one of them loses its entries.

north-1 has a forwarded port, and opens the trunk from a random public port. Each headset reaches
one relay, as at two sites. `--control` keeps the entries."""

import time

from testbed import run_scenario
from testbed.remote_host import RemoteHost
from testbed.routed_host import RemoteHeadset, RoutedHost, declare_bridged_nodes

FORWARDING_RULE = "add rule ip router prerouting iifname eth0 udp dport 7403 {} dnat to 10.0.11.2"


def start_headset(cluster, name, talk_mode, blocked_port):
    host = RemoteHost(cluster, blocked_port - 7380)
    host.run_shell(f"""nft 'table ip host {{ chain output {{
        type filter hook output priority 0; udp dport {blocked_port} drop; }}; }}'""")
    options = {"headset_type": RemoteHeadset, "host": host, "waits_until_ready": False}
    return cluster.start_headset(name, talk_mode, is_recorded=True, **options)


def run_test(cluster, is_control):
    declare_bridged_nodes(cluster)
    site, relay = RoutedHost(cluster, 11), cluster.nodes["north-1"]
    site.run_nft("add rule ip router postrouting oifname eth0 masquerade random")
    site.run_nft("add rule ip router input drop")
    # The dials of north-2 are not forwarded at first, so that north-1 opens the trunk.
    site.run_nft(FORWARDING_RULE.format("udp sport != 7404"))
    relay.command_prefix = site.host.prefix
    relay.settings = {"address": "192.0.2.11:7403", "listen": "0.0.0.0:7403"}
    cluster.launch_nodes()
    cluster.wait_for_changes("Spare")
    cluster.add_crew("Yard", "north", "Anna", "Ben")
    ben = start_headset(cluster, "Ben", "open", blocked_port=7404)
    anna = start_headset(cluster, "Anna", "off", blocked_port=7403)
    assert anna.wait_for_speech(30), "Anna hears nothing before the fault"
    site.run_nft(FORWARDING_RULE.format(""))
    time.sleep(3)
    start = time.time()
    if not is_control:
        site.flush_nat_entries()
    time.sleep(5)
    gaps = anna.find_gaps(ben, start, time.time(), min_duration_s=0.05)
    print("Gaps:", gaps)
    if any(duration_s > 1 for _, duration_s in gaps):
        return f"no speech for {max(duration_s for _, duration_s in gaps)} s"


run_scenario(run_test)
