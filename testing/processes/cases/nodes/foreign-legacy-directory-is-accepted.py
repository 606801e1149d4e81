"""A relay of a cluster that 0.1.0 created starts on the 0.1.0 data directory of another cluster,
with equal node names and addresses. It must refuse that directory.

--control gives the relay's cluster a CA with the mark of a later release."""

import subprocess

from testbed import run_scenario
from testbed.legacy_nodes import install_legacy_nodes

RELAY = "relay-0-0"


def start_on_foreign_directory(cluster, is_control):
    install_legacy_nodes(cluster, "/OU=format 3" if is_control else "")
    cluster.start_node(RELAY)
    try:
        cluster.nodes[RELAY].process.wait(15)
    except subprocess.TimeoutExpired:
        cluster.nodes[RELAY].print_log()
        return "the relay runs on another cluster's data directory"
    log = (cluster.directory / f"{RELAY}.log").read_text()
    assert "data_dir belongs to another cluster" in log, log


run_scenario(start_on_foreign_directory)
