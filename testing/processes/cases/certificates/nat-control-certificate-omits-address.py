"""A control node behind NAT, with `listen` set, must serve a certificate for its listed address.

--control lists the private address. --private sets `listen` to that address, not 0.0.0.0."""

import socket
import ssl
import subprocess
import sys

from testbed import run_scenario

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
    control, relay = (cluster.declare_node(name, "north") for name in ("control-1", "relay-1"))
    control.settings = {"address": f"{PUBLIC_IP}:7400", "listen": listen, "api_listen": listen}
    relay.settings = {"address": f"{PRIVATE_IP}:7401"}
    cluster.launch_nodes()
    cluster.wait_for_changes("Spare")


def verify_certificate(cluster, is_control):
    start_nat_cluster(cluster)
    cluster.run_ctl("console-ca", "--output", "console-ca.crt")
    roots = {
        "console-ca": (cluster.directory / "console-ca.crt").read_text(),
        "ca_certificate": cluster.read_cluster_file()["ca_certificate"],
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


run_scenario(verify_certificate)
