"""Draws kills, pauses and cuts of a `client_cluster.Cluster`'s nodes and headsets."""

import contextlib
import signal
import subprocess
from dataclasses import dataclass

from client_cluster import CONTROL_NAMES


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
    controls = random.sample(CONTROL_NAMES, random.randint(1, 3))
    relays = cluster.relay_names
    relays = random.choice([*([name] for name in relays), relays[:2], relays[2:], relays])
    faults = [
        Fault(kinds[0], controls, blocks_changes=len(controls) > 1),
        Fault(kinds[1], relays, len(relays) > 1, len(relays) > 1),
        Fault(kinds[2], [headset_name], True, True),
    ]
    return random.sample(faults, random.choice([1, 1, 2]))


@contextlib.contextmanager
def partition_nodes(cluster, names):
    """Drops the datagrams between the nodes `names` and all other nodes."""
    inside, outside = (
        ", ".join(str(port) for name, port in cluster.ports.items() if (name in names) == is_inside)
        for is_inside in (True, False)
    )
    rules = f"""table ip {names[0]} {{
        chain input {{ type filter hook input priority 0;
            udp sport {{ {inside} }} udp dport {{ {outside} }} drop;
            udp sport {{ {outside} }} udp dport {{ {inside} }} drop; }}
    }}\n"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    yield
    subprocess.run(["nft", "delete", "table", "ip", names[0]], check=True)


def inject_fault(fault, cluster, headsets, recovery):
    """Starts `fault`, which ends when the `contextlib.ExitStack` `recovery` closes."""
    headset = headsets.get(fault.targets[0])
    if fault.kind == "pause":
        for name in fault.targets:
            process = headset.process if headset else cluster.processes[name]
            process.send_signal(signal.SIGSTOP)
            recovery.callback(process.send_signal, signal.SIGCONT)
    elif fault.kind == "kill" and headset:
        headset.kill_process()
        recovery.callback(headset.start_process, waits_until_ready=False)
    elif fault.kind == "kill":
        for name in fault.targets:
            cluster.kill_node(name)
            recovery.callback(cluster.start_node, name)
    elif headset:
        headset.set_link(False)
        recovery.callback(headset.set_link, True)
    else:
        recovery.enter_context(partition_nodes(cluster, fault.targets))
