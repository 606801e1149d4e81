"""The nodes, headsets and network of one case."""

import itertools
import json
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

from .api import ApiClient
from .ctl import CtlClient
from .headset import Headset
from .network import Impairment, Network
from .node import Node
from .timing import require, wait_until

CONTROLS = ["control-1", "control-2", "control-3"]
RELAYS = ["relay-1", "relay-2"]
RECORDERS = ["recorder-1", "recorder-2"]
ONE_SITE = {"north": CONTROLS + RELAYS + RECORDERS}
MAX_SITE_COUNT = 4


class Cluster(CtlClient):
    """Nodes have the addresses 127.1.SITE.N, and headsets 127.2.SITE.N. SITE starts at 1."""

    def __init__(self):
        directory = Path(tempfile.mkdtemp(prefix="quayvox-case-"))
        super().__init__(os.path.abspath(os.environ["QUAYVOX"]), directory)
        self.api, self.network = ApiClient(self), Network()
        self.sites, self.nodes, self.headsets, self.processes = [], {}, [], []
        self.headset_numbers = itertools.count(1)

    @property
    def controls(self):
        return [node for node in self.nodes.values() if node.role == "control"]

    @property
    def relays(self):
        return [node for node in self.nodes.values() if node.role == "relay"]

    def start_process(self, command, **options):
        """Starts a process in `directory`, which ends with the case."""
        self.processes.append(subprocess.Popen(command, cwd=self.directory, **options))
        return self.processes[-1]

    def kill_processes(self):
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()

    def close(self, keeps_files):
        self.kill_processes()
        if keeps_files:
            print("the files are in", self.directory)
        else:
            shutil.rmtree(self.directory, ignore_errors=True)

    def declare_node(self, name, site):
        """Allocates an address and paths, for `launch_nodes` or for a later enrolment."""
        self.sites = list(dict.fromkeys([*self.sites, site]))
        address = f"127.1.{self.sites.index(site) + 1}.{len(self.nodes) + 1}"
        self.nodes[name] = Node(self, name, site, address)
        return self.nodes[name]

    def declare_nodes(self, control_sites=("north",) * 3, relay_counts=None, recorder_count=0):
        """Declares control-N at each of `control_sites`, the relays SITE-N, and recorder-N."""
        relay_counts = relay_counts or {"north": 2}
        self.sites = list(relay_counts)
        for index, site in enumerate(control_sites):
            self.declare_node(f"control-{index + 1}", site)
        for site, count in relay_counts.items():
            for index in range(count):
                self.declare_node(f"{site}-{index + 1}", site)
        for index in range(recorder_count):
            self.declare_node(f"recorder-{index + 1}", self.sites[0])

    def launch_nodes(self):
        """Runs `quayvox init` for the declared nodes, and starts them."""
        lines = [f"sites = {json.dumps(self.sites)}"]
        for node in self.nodes.values():
            entries = node.describe_node().items()
            lines += ["[[nodes]]", *(f"{key} = {json.dumps(value)}" for key, value in entries)]
        (self.directory / "port.toml").write_text("\n".join(lines))
        command = [self.binary, "init", "port.toml", "--output", "port"]
        subprocess.run(command, cwd=self.directory, check=True, stdout=subprocess.DEVNULL)
        for relay in self.relays:
            # The relays of all concurrent cases would pin their threads to the same CPUs.
            path = relay.directory / "node.toml"
            path.write_text(path.read_text().replace("[relay]", "[relay]\npin_threads = false"))
        for node in self.nodes.values():
            node.start_process()

    def wait_for_readiness(self):
        nodes = self.controls + self.relays
        require(
            lambda: all(node.get_monitoring("/readyz")[0] == 200 for node in nodes),
            "/readyz of each control node and relay",
            40,
        )

    def start_cluster(self, *arguments, channels=(), **options):
        """Starts the nodes of `declare_nodes`, and adds `channels`."""
        self.declare_nodes(*arguments, **options)
        self.launch_nodes()
        self.wait_for_readiness()
        for channel in channels:
            self.wait_for_changes(channel)

    def start_sites(self, sites):
        """Starts the nodes that `sites` lists by site, and adds the channel Spare."""
        for site, names in sites.items():
            for name in names:
                self.declare_node(name, site)
        self.launch_nodes()
        self.wait_for_changes("Spare")
        wait_until(lambda: not self.get_product_problem_kinds(), 8)

    def replace_cluster(self, sites):
        """Ends the cluster, and starts an unrelated one. Backups in `directory` remain."""
        self.kill_processes()
        for name in ("port", "run"):
            shutil.rmtree(self.directory / name)
        self.sites, self.nodes = [], {}
        self.start_sites(sites)

    def start_node(self, name, *arguments, clock_offset=None):
        self.nodes[name].start_process(arguments=arguments, clock_offset=clock_offset)

    def stop_node(self, name, signal_number=signal.SIGKILL):
        self.nodes[name].kill_process(signal_number)

    def replace_disk(self, name):
        """Kills `name`, and starts it with an empty data directory."""
        self.stop_node(name)
        shutil.rmtree(self.nodes[name].data_directory)
        self.start_node(name)

    def enrol_node(self, name, *arguments):
        """Enrols `name` with the token of `ctl node ARGUMENTS`, in place of any earlier node."""
        token, node = self.get_json("node", *arguments)["token"], self.nodes[name]
        node.kill_process()
        shutil.rmtree(node.directory, ignore_errors=True)
        node.erase_runtime_record()
        options = ["--directory", node.directory, "--runtime-dir", node.runtime_directory]
        self.run_ctl("node", "enrol", token, *options)

    def verify_store(self, name):
        return self.nodes[name].run_program("--verify")

    def allocate_headset_address(self, site=None):
        site_index = self.sites.index(site) if site else 0
        return f"127.2.{site_index + 1}.{next(self.headset_numbers)}"

    def create_headset(self, name, *arguments, headset_type=Headset, **options):
        """Enrols a headset for the user or device `name`, unless `name`.json exists."""
        if not (self.directory / f"{name}.json").exists():
            self.write_credentials(name)
        return headset_type(self, name, *arguments, **options)

    def start_headset(self, name, *arguments, waits_until_ready=True, **options):
        return self.create_headset(name, *arguments, **options).start_process(waits_until_ready)

    def start_recorded_headsets(self, site, *names, talk_mode="ptt"):
        options = {"site": site, "is_recorded": True, "waits_until_ready": False}
        headsets = [self.start_headset(name, talk_mode, **options) for name in names]
        for headset in headsets:
            headset.require_event("ready")
        return headsets

    def create_personal_headset(self, name, channels=(), user_options=(), **options):
        """Also adds the user."""
        self.add_user(name, channels, user_options)
        return self.create_headset(name, **options)

    def create_pooled_headset(self, label, **options):
        """Also adds the device."""
        self.enrol_pooled_device(label)
        return self.create_headset(label, **options)

    def list_addresses(self, members):
        """Each member is a node, a node's name, a headset or an IP address."""
        members = (self.nodes.get(member, member) for member in members)
        return [member if isinstance(member, str) else member.address for member in members]

    def cut_network(self, name, group, others=None, is_one_way=False):
        """Drops UDP between `group` and `others`, by default every other node and headset."""
        inside = self.list_addresses(group)
        outside = self.list_addresses(others or [*self.nodes, *self.headsets])
        first, second = ",".join(inside), ",".join(set(outside) - set(inside))
        rules = [
            f"meta l4proto udp ip saddr {{ {sources} }} ip daddr {{ {destinations} }} drop"
            for sources, destinations in [(first, second), (second, first)][: 2 - is_one_way]
        ]
        self.network.set_filter(name, rules)

    def heal_network(self, name):
        self.network.set_filter(name, [])

    def impair_path(self, group, others, **effects):
        """Applies the fields of `Impairment` in each direction."""
        pairs = itertools.product(self.list_addresses(group), self.list_addresses(others))
        self.network.add_impairments(
            [Impairment(*ends, **effects) for pair in pairs for ends in (pair, pair[::-1])]
        )

    def add_wan_delay(self, delay_s, **effects):
        """Delays each packet between addresses of different sites by `delay_s`."""
        site_pairs = itertools.permutations(range(1, MAX_SITE_COUNT + 1), 2)
        self.network.add_impairments(
            [
                Impairment(
                    f"127.{kinds[0]}.{first}.0/24",
                    f"127.{kinds[1]}.{second}.0/24",
                    delay_s,
                    **effects,
                )
                for first, second in site_pairs
                for kinds in itertools.product((1, 2), repeat=2)
            ]
        )
