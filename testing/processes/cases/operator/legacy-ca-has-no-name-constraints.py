"""After the upgrade of a cluster that 0.1.0 created, the CA that a new headset gets must have name
constraints.

--control rotates the CA first."""

import json
import os
import subprocess

from cluster_fixture import Cluster, run_scenario, wait_until
from legacy_fixture import install_legacy_nodes


def inspect_upgraded_ca(is_control):
    cluster = Cluster()
    ca_certificate = install_legacy_nodes(cluster)
    address = cluster.addresses["control-0"]
    node = {"name": "control-0", "role": "control", "site": "site-0", "command": []}
    node.update(address=address, api_address=address, data_dir="", runtime_dir="")
    cluster_file = {"format_version": 1, "ca_certificate": ca_certificate, "nodes": [node]}
    (cluster.directory / "port/cluster.json").write_text(json.dumps(cluster_file))
    for name in cluster.roles:
        cluster.start_node(name)
    options = ["--issue-token", "--node-credentials", "port/control-0/credentials.json"]
    token = wait_until(lambda: cluster.try_ctl("recover", *options).stdout.strip(), 90)
    assert token, "the control node issues no token"
    cluster.environment["QUAYVOX_TOKEN"] = token
    assert cluster.wait_for_health(90), "the upgraded nodes are not healthy"
    if is_control:
        cluster.run_ctl("user", "remove", "Søren Ågård", "--confirm")
        assert wait_until(lambda: cluster.try_ctl("ca", "rotate", "--confirm").returncode == 0, 120)
    path = cluster.directory / cluster.add_member("Anna", "Kran 4", "site-0")
    description = subprocess.check_output(
        ["openssl", "x509", "-noout", "-text"],
        input=json.loads(path.read_text())["tls"]["ca_certificate"],
        text=True,
    )
    return "X509v3 Name Constraints" not in description and "the CA can certify any host name"


os.environ["QUAYVOX_TIMEOUT_MS"] = "30000"
run_scenario(inspect_upgraded_ca)
