"""DNS names for nodes, through a private /etc/hosts."""

import itertools

from .network import run_shell
from .node import PORT


class NameServer:
    def __init__(self, cluster):
        self.path, self.addresses = cluster.directory / "hosts", {}
        self.host_numbers = itertools.count(11)
        self.path.touch()
        run_shell(f"mount --bind {self.path} /etc/hosts")

    def assign_address(self, node):
        """Moves `node` to a new address, and points its name at that."""
        host = f"{node.name}.port.example"
        node.replace_address(f"192.0.2.{next(self.host_numbers)}")
        node.settings["address"], self.addresses[host] = f"{host}:{PORT}", node.address
        self.path.write_text("".join(f"{ip} {name}\n" for name, ip in self.addresses.items()))

    def clear_names(self):
        self.path.write_text("")
