"""After the upgrade of a cluster that 0.1.0 created, the CA that a new headset gets must have name
constraints.

--control rotates the CA first."""

import json
import os
import subprocess

from testbed import run_scenario, wait_until
from testbed.legacy_nodes import install_legacy_nodes


def inspect_upgraded_ca(cluster, is_control):
    ca_certificate = install_legacy_nodes(cluster)
    address = cluster.nodes["control-0"].settings["address"]
    node = {"name": "control-0", "role": "control", "site": "site-0", "command": []}
    node.update(address=address, api_address=address, data_dir="", runtime_dir="")
    cluster_file = {"format_version": 1, "ca_certificate": ca_certificate, "nodes": [node]}
    (cluster.directory / "port/cluster.json").write_text(json.dumps(cluster_file))
    for name in cluster.nodes:
        cluster.start_node(name)
    options = ["--issue-token", "--node-credentials", "port/control-0/credentials.json"]
    token = wait_until(lambda: cluster.try_ctl("recover", *options).stdout.strip(), 90)
    assert token, "the control node issues no token"
    os.environ["QUAYVOX_TOKEN"] = token
    assert cluster.wait_for_health(90), "the upgraded nodes are not healthy"
    if is_control:
        cluster.run_ctl("user", "remove", "Søren Ågård", "--confirm")
        assert wait_until(lambda: cluster.try_ctl("ca", "rotate", "--confirm").returncode == 0, 120)
    cluster.add_member("Anna", "Kran 4", "site-0")
    path = cluster.directory / "Anna.json"
    description = subprocess.check_output(
        ["openssl", "x509", "-noout", "-text"],
        input=json.loads(path.read_text())["tls"]["ca_certificate"],
        text=True,
    )
    return "X509v3 Name Constraints" not in description and "the CA can certify any host name"


os.environ["QUAYVOX_TIMEOUT_MS"] = "30000"
run_scenario(inspect_upgraded_ca)
