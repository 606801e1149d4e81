"""The status must name a relay that its site's headsets have never reached, until they do.

`--control` omits the firewall rule."""

from testbed import run_scenario, wait_until


def run_test(cluster, is_control):
    def list_unreached_relays():
        problems = cluster.get_json("status")["problems"]
        return [item["subject"] for item in problems if item["kind"] == "relay_lost_headsets"]

    cluster.start_cluster()
    cluster.add_crew("Yard", "north", "Anna", "Ben")
    headsets = [cluster.create_headset(name, "off") for name in ("Anna", "Ben")]
    if not is_control:
        cluster.cut_network("firewall", ["north-2"], headsets)
    for headset in headsets:
        headset.start_process(waits_until_ready=False)
    relays = wait_until(list_unreached_relays, 60, 0.5)
    if relays != (None if is_control else ["north-2"]):
        return f"the status names {relays}"
    cluster.heal_network("firewall")
    if not wait_until(lambda: not list_unreached_relays(), 30, 0.5):
        return "the problem outlasts its cause"


run_scenario(run_test)
