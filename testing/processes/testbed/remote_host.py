"""A further host, for cases that need another /etc/hosts or a shaped link."""

import subprocess

from .network import run_shell

BRIDGE_ADDRESS = "192.0.2.1"


def create_bridge():
    run_shell(f"""ip link add bridge0 type bridge; ip address add {BRIDGE_ADDRESS}/24 dev bridge0
        ip link set bridge0 up""")


class RemoteHost:
    """A network and mount namespace on the bridge, at 192.0.2.`index`, with its own /etc/hosts.
    A command that starts with `prefix` runs there."""

    def __init__(self, cluster, index):
        self.address, self.bridge_port = f"192.0.2.{index}", f"port{index}"
        self.hosts_path = cluster.directory / f"hosts-{index}"
        self.hosts_path.write_text("127.0.0.1 localhost\n")
        script = f"mount --bind {self.hosts_path} /etc/hosts && echo && exec sleep infinity"
        holder = cluster.start_process(
            ["unshare", "-nm", "sh", "-c", script], stdout=subprocess.PIPE
        )
        holder.stdout.readline()
        self.prefix = ["nsenter", "-t", str(holder.pid), "-n", "-m", "env", "-C", cluster.directory]
        run_shell(f"""ip link add {self.bridge_port} type veth peer name eth0 netns {holder.pid}
            ip link set {self.bridge_port} master bridge0 up""")
        self.run_shell(
            f"ip link set lo up; ip address add {self.address}/24 dev eth0; ip link set eth0 up"
        )

    def run_shell(self, script):
        subprocess.run([*self.prefix, "sh", "-ec", script], check=True)
