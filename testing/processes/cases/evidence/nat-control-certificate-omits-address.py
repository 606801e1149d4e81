"""A control node behind NAT, with `listen` set, must serve a certificate for its listed address.

--control lists the private address. --private sets `listen` to that address, not 0.0.0.0."""

import json
import socket
import ssl
import subprocess
import sys

from recording_cluster import Cluster, run_scenario

PUBLIC_IP, PRIVATE_IP = "192.0.2.111", "192.0.2.11"
if "--control" in sys.argv:
    PUBLIC_IP = PRIVATE_IP


def start_nat_cluster(cluster):
    subprocess.run(
        f"ip address add {PRIVATE_IP}/32 dev lo && ip route add {PUBLIC_IP} dev lo && nft 'add"
        " table ip nat; add chain ip nat output { type nat hook output priority -100; }; add"
        f" rule ip nat output ip daddr {PUBLIC_IP} dnat to {PRIVATE_IP}'",
        shell=True,
        check=True,
    )
    listen = f"{PRIVATE_IP if '--private' in sys.argv else '0.0.0.0'}:7400"
    (cluster.directory / "port.toml").write_text(f"""sites = ["north"]
[[nodes]]
name = "control-1"
role = "control"
site = "north"
address = "{PUBLIC_IP}:7400"
listen = "{listen}"
api_listen = "{listen}"
runtime_dir = "{cluster.directory}/run/control-1"
[[nodes]]
name = "relay-1"
role = "relay"
site = "north"
address = "{PRIVATE_IP}:7401"
runtime_dir = "{cluster.directory}/run/relay-1"
""")
    subprocess.run(
        [cluster.binary, "init", "port.toml", "--output", "port"],
        cwd=cluster.directory,
        check=True,
        stdout=subprocess.DEVNULL,
    )
    for name in ("control-1", "relay-1"):
        cluster.start_node(name)
    cluster.wait_for_changes("Spare")


def verify_certificate(cluster, is_control):
    cluster.run_ctl("console-ca", "--output", "console-ca.crt")
    roots = {
        "console-ca": (cluster.directory / "console-ca.crt").read_text(),
        "ca_certificate": json.loads((cluster.directory / "port/cluster.json").read_text())[
            "ca_certificate"
        ],
    }
    errors = []
    for name, root in roots.items():
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(cadata=root)
        try:
            with context.wrap_socket(
                socket.create_connection((PUBLIC_IP, 7400)), server_hostname=PUBLIC_IP
            ) as connection:
                print(name, connection.getpeercert()["subjectAltName"])
        except ssl.SSLCertVerificationError as error:
            errors.append(f"with {name}: {error.verify_message}")
    return "; ".join(errors)


Cluster.start_cluster = start_nat_cluster
run_scenario(verify_certificate)
