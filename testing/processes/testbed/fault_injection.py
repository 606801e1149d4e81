"""Draws kills, pauses and cuts of a cluster's nodes and headsets."""

import signal
from dataclasses import dataclass

from .cluster import CONTROLS


@dataclass
class Fault:
    # "kill", "pause" or "cut". Nodes that are cut together still reach each other.
    kind: str
    targets: list
    blocks_changes: bool = False
    blocks_speech: bool = False


def draw_faults(random, cluster, headset_name):
    """Returns faults of one or two of: the control nodes, the relays and `headset_name`."""
    kinds = random.choices(["kill", "pause", "cut"], k=3)
    controls = random.sample(CONTROLS, random.randint(1, 3))
    relays = [relay.name for relay in cluster.relays]
    relays = random.choice([*([name] for name in relays), relays[:2], relays[2:], relays])
    faults = [
        Fault(kinds[0], controls, blocks_changes=len(controls) > 1),
        Fault(kinds[1], relays, len(relays) > 1, len(relays) > 1),
        Fault(kinds[2], [headset_name], True, True),
    ]
    return random.sample(faults, random.choice([1, 1, 2]))


def inject_fault(fault, cluster, headsets, recovery):
    """Starts `fault`, which ends when the `contextlib.ExitStack` `recovery` closes."""
    headset = headsets.get(fault.targets[0])
    if fault.kind == "pause":
        for name in fault.targets:
            process = (headset or cluster.nodes[name]).process
            process.send_signal(signal.SIGSTOP)
            recovery.callback(process.send_signal, signal.SIGCONT)
    elif fault.kind == "kill" and headset:
        headset.kill_process()
        recovery.callback(headset.start_process, waits_until_ready=False)
    elif fault.kind == "kill":
        for name in fault.targets:
            cluster.stop_node(name)
            recovery.callback(cluster.start_node, name)
    elif headset:
        headset.set_link(False)
        recovery.callback(headset.set_link, True)
    else:
        cluster.cut_network(fault.targets[0], fault.targets, cluster.nodes)
        recovery.callback(cluster.heal_network, fault.targets[0])
