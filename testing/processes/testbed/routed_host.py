"""A host behind a router, and headsets that run on other hosts."""

import sys

from .headset import Headset
from .network import run_shell
from .remote_host import BRIDGE_ADDRESS, RemoteHost, create_bridge
from .timing import wait_until

# IPCTNL_MSG_CT_DELETE with no attributes, which is what `conntrack -F` sends.
FLUSH_SCRIPT = (
    "import socket, struct;"
    ' socket.socket(16, 3, 12).send(struct.pack("IHHIII", 20, 0x102, 1, 0, 0, 2))'
)


def declare_bridged_nodes(cluster):
    """Declares control-1 to 3, north-1 and north-2, on the bridge's ports 7400 to 7404."""
    create_bridge()
    cluster.declare_nodes()
    for index, node in enumerate(cluster.nodes.values()):
        node.settings["address"] = f"{BRIDGE_ADDRESS}:{7400 + index}"


class RoutedHost:
    """`host` is 10.0.`index`.2, behind `router` at 192.0.2.`index`. The nodes have no route to it.
    The router's nftables table `router` has the chains prerouting, postrouting and input."""

    def __init__(self, cluster, index):
        self.router, self.host = RemoteHost(cluster, index), RemoteHost(cluster, index + 100)
        self.subnet, router_pid = f"10.0.{index}.0/24", self.router.prefix[2]
        run_shell(f"ip link set {self.host.bridge_port} netns {router_pid} name lan0")
        self.router.run_shell(f"""ip address add 10.0.{index}.1/24 dev lan0; ip link set lan0 up
            sysctl -qw net.ipv4.ip_forward=1""")
        self.host.run_shell(f"""ip address flush dev eth0; ip address add 10.0.{index}.2/24 dev eth0
            ip route add default via 10.0.{index}.1""")
        self.run_nft("""table ip router {
            chain prerouting { type nat hook prerouting priority -100; }
            chain postrouting { type nat hook postrouting priority 100; }
            chain input { type filter hook input priority 0; ct state new counter; }
        }""")

    def add_return_route(self):
        run_shell(f"ip route add {self.subnet} via {self.router.address}")

    def run_nft(self, script):
        self.router.run_shell(f"echo '{script}' | nft -f -")

    def flush_nat_entries(self):
        self.router.run_shell(f"{sys.executable} -c '{FLUSH_SCRIPT}'")


class RemoteHeadset(Headset):
    """Runs on `host`, with no `--bind`."""

    def __init__(self, *arguments, host, **options):
        super().__init__(*arguments, **options)
        self.host = host

    def build_command(self):
        command = super().build_command()
        index = command.index("--bind")
        return [*self.host.prefix, *command[:index], *command[index + 2 :]]

    def wait_for_speech(self, timeout_s):
        """Returns whether it plays 25 more frames within `timeout_s`."""
        start_count = self.count_played_frames()
        return wait_until(lambda: self.count_played_frames() >= start_count + 25, timeout_s, 0.2)

    def count_played_frames(self):
        return self.get_status()["counters"]["played_frame_count"]
