"""One control node, relay, recorder or bridge."""

import glob
import http.client
import os
import shutil
import signal
import subprocess
import time

from .network import run_shell

PORT, MONITORING_PORT = 7400, 9400


class Node:
    """`control-`, `recorder-` or `bridge-` at the start of `name` sets the role; else a relay."""

    def __init__(self, cluster, name, site, address):
        self.cluster, self.name, self.site = cluster, name, site
        self.address = self.monitoring_address = address
        prefix = name.split("-")[0]
        self.role = prefix if prefix in ("control", "recorder", "bridge") else "relay"
        self.directory = cluster.directory / "port" / name
        self.data_directory = self.directory / "data"
        self.runtime_directory = cluster.directory / "run" / name
        self.log_path = cluster.directory / f"{name}.log"
        # Further keys of the node's entry in port.toml, which replace those of `describe_node`.
        self.settings = {}
        self.command_prefix, self.process = [], None

    @property
    def endpoint(self):
        return f"{self.address}:{PORT}"

    def describe_node(self):
        """Returns the node's entry in port.toml."""
        return {
            "name": self.name,
            "role": self.role,
            "site": self.site,
            "address": self.endpoint,
            "monitoring_listen": f"{self.monitoring_address}:{MONITORING_PORT}",
            "runtime_dir": str(self.runtime_directory),
            **({"workers": 1} if self.role == "relay" else {}),
            **self.settings,
        }

    def replace_address(self, address):
        """Adds `address` to the interface, and removes the previous one unless it is loopback."""
        if not self.address.startswith("127."):
            run_shell(f"ip address del {self.address}/32 dev lo")
        run_shell(f"ip address add {address}/32 dev lo")
        self.address = address

    def build_command(self, *arguments):
        config = ["--config", self.directory / "node.toml"]
        return [*self.command_prefix, self.cluster.binary, self.role, *config, *arguments]

    def start_process(self, disk="intact", arguments=(), clock_offset=None):
        """`disk` is `intact`, `rebooted`, `empty`, or the tag of an earlier `save_disk`.
        `clock_offset` is a libfaketime offset of the wall clock, such as "+40d"."""
        if disk == "rebooted":
            self.erase_runtime_record()
        elif disk != "intact":
            self.erase_disk()
            if disk != "empty":
                shutil.copytree(self.directory / f"saved-{disk}", self.data_directory)
        environment = dict(os.environ)
        if clock_offset:
            environment.update(
                LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
                FAKETIME=clock_offset,
                FAKETIME_DONT_FAKE_MONOTONIC="1",
                NO_FAKE_STAT="1",
            )
        with self.log_path.open("a") as log:
            self.process = self.cluster.start_process(
                self.build_command(*arguments), env=environment, stdout=log, stderr=log
            )

    def run_program(self, *arguments):
        """Runs the node's program to its end, as for `--verify` and `--restore-disk`."""
        command = self.build_command(*arguments)
        return subprocess.run(command, cwd=self.cluster.directory, capture_output=True, text=True)

    def send_signal(self, number):
        self.process.send_signal(number)

    def kill_process(self, signal_number=signal.SIGKILL):
        if self.process:
            self.process.send_signal(signal_number)
            self.process.wait()

    def erase_runtime_record(self):
        """Has the effect of a reboot on the stopped node."""
        shutil.rmtree(self.runtime_directory, ignore_errors=True)

    def erase_disk(self):
        shutil.rmtree(self.data_directory, ignore_errors=True)
        self.erase_runtime_record()

    def save_disk(self, tag):
        """Copies data_dir as a crash would leave it."""
        self.send_signal(signal.SIGSTOP)
        time.sleep(0.005)
        shutil.copytree(self.data_directory, self.directory / f"saved-{tag}")
        self.send_signal(signal.SIGCONT)

    def get_monitoring(self, path):
        """Returns (status, body). The status is 0 if no response arrives."""
        connection = http.client.HTTPConnection(self.monitoring_address, MONITORING_PORT, timeout=1)
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.status, response.read().decode()
        except OSError:
            return 0, ""
        finally:
            connection.close()

    def print_log(self, line_count=8):
        lines = self.log_path.read_text().splitlines()[-line_count:]
        print(f"--- {self.name}", *(line[:260] for line in lines), sep="\n")
