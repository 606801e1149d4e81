"""Two bridges never transmit on one radio line together, and one radio gets no other's speech.

By default, the line's holder is paused, cut off, drained and killed in turn, and the other must
take over. With `--case SEED`, bridges, relays and control nodes fail at random for 40 s.
"""

import itertools
import random
import signal
import time

from testbed import CONTROLS, RELAYS, get_case, run_scenario, run_shell, wait_until
from testbed.radio import Radio, wait_for_bridge

BRIDGES = ["bridge-1", "bridge-2"]
# The target is 5 s. The lease's simulation checks that, and this case prints what it measures.
TAKEOVER_TIMEOUT_S = 20


def set_isolation(cluster, name, is_isolated):
    """Cuts a bridge off from the other one and the control nodes, but not from relays or radios."""
    index, others = BRIDGES.index(name), [node for node in BRIDGES + CONTROLS if node != name]
    addresses = ",".join(cluster.list_addresses(others))
    # A bridge's TCP connections have no address of their own, so its process has its own group.
    rule = f"meta skgid {1000 + index} ip daddr {{ {addresses} }} drop;" * is_isolated
    chain = f"chain output {{ type filter hook output priority 0; {rule} }};"
    run_shell(f"nft 'table ip bridge{index} {{}}; delete table ip bridge{index}'")
    run_shell(f"nft 'table ip bridge{index} {{ {chain} }}'")
    if is_isolated:
        cluster.cut_network(name, [name], others)
    else:
        cluster.heal_network(name)


def inject_fault(cluster, kind, name):
    """Returns the function that ends the fault."""
    node = cluster.nodes[name]
    kind = "kill" if kind == "isolate" and name not in BRIDGES else kind
    cluster.print_step(f"{kind} {name}")
    if kind == "pause":
        node.send_signal(signal.SIGSTOP)
        return lambda: node.send_signal(signal.SIGCONT)
    if kind == "isolate":
        set_isolation(cluster, name, True)
        return lambda: set_isolation(cluster, name, False)
    if kind == "drain":
        cluster.run_ctl("node", "drain", name)
        return lambda: cluster.run_ctl("node", "undrain", name)
    node.kill_process()
    return node.start_process


def fail_holder_in_turn(cluster, radio, talker):
    for kind in ("pause", "isolate", "drain", "kill"):
        holder, since = wait_for_bridge(cluster, "TETRA"), time.time()
        assert wait_until(lambda since=since: radio.list_packets(since, talker)), "no transmission"
        streams, failed_at = {packet.ssrc for packet in radio.packets}, time.time()
        end_fault = inject_fault(cluster, kind, holder)

        def find_successor(streams=streams, since=failed_at):
            return [packet for packet in radio.list_packets(since) if packet.ssrc not in streams]

        if not (packets := wait_until(find_successor, TAKEOVER_TIMEOUT_S)):
            return f"no bridge takes over after the {kind} of {holder}"
        print(f"takeover after {kind}: {packets[0].time - failed_at:.2f} s")
        end_fault()
        assert cluster.wait_for_health(), "a node stays unhealthy"
        time.sleep(2.5)

    for name in CONTROLS:
        cluster.stop_node(name)
    time.sleep(4)
    since = time.time()
    if not wait_until(lambda: radio.list_packets(since, talker), TAKEOVER_TIMEOUT_S):
        return "the line stops with the control nodes"


def fail_at_random(cluster, rng):
    faults, deadline = {}, time.monotonic() + 40
    while time.monotonic() < deadline:
        name = rng.choice(BRIDGES * 3 + CONTROLS + RELAYS)
        if name in faults:
            cluster.print_step(f"restore {name}")
            faults.pop(name)()
        else:
            faults[name] = inject_fault(cluster, rng.choice(["pause", "isolate", "kill"]), name)
            if len(faults) > 2:
                faults.pop(next(iter(faults)))()
        time.sleep(rng.uniform(0.1, 3.5))
    for end_fault in faults.values():
        end_fault()


def run_test(cluster, _):
    for name in CONTROLS + RELAYS + BRIDGES:
        cluster.declare_node(name, "north")
    for index, name in enumerate(BRIDGES):
        cluster.nodes[name].command_prefix = ["setpriv", f"--regid={1000 + index}", "--keep-groups"]
    cluster.launch_nodes()
    cluster.wait_for_changes("Marine")
    cluster.add_crew("Gate", "north", "Anna")
    cluster.run_ctl("patch", "add", "Gate", "Marine")
    tetra, vhf = Radio(0), Radio(1, group="239.1.2.3")
    vhf.is_receiving = True
    tetra.add_line(cluster, "TETRA", "Gate", "--transmit-timeout-s", "600")
    vhf.add_line(cluster, "VHF", "Marine", "--transmit-timeout-s", "600")
    anna = cluster.start_headset("Anna", "open", is_recorded=True, frequency_hz=800)

    case = get_case("turns")
    if case != "turns":
        fail_at_random(cluster, random.Random(int(case)))
    elif failure := fail_holder_in_turn(cluster, tetra, anna):
        return failure

    since = time.time()
    if not wait_until(lambda: tetra.list_packets(since, anna), 40):
        return "Anna does not reach the radio after the faults"
    anna.run_command("mode off")
    since = time.time()
    if not wait_until(lambda: anna.measure_audible_s(vhf, since, time.time()) > 0.5, 40):
        return "Anna does not hear the other radio after the faults"
    if packets := tetra.list_packets(0, vhf):
        return f"{len(packets)} packets to one radio have the speech of the other"
    for radio in (tetra, vhf):
        streams = [ssrc for ssrc, _ in itertools.groupby(packet.ssrc for packet in radio.packets)]
        print(f"{len(radio.packets)} packets in {len(streams)} streams")
        if len(streams) != len(set(streams)):
            return "two bridges have transmitted on one line together"

    if case != "turns":
        for name in ("TETRA", "VHF"):
            cluster.run_ctl("line", "update", name, "--network", name)
        if not wait_until(lambda: tetra.list_packets(since, vhf)):
            return "a radio does not transmit one that is alone on another network"


run_scenario(run_test)
