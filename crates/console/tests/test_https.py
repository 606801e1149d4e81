"""The API as standard tools see it: its OpenAPI document and its certificates."""

import json
import socket
import ssl
import subprocess
import time
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import pytest
from local_cluster import QUAYVOX, TIMEOUT_S
from openapi_spec_validator import validate
from playwright.sync_api import Error


def test_openapi_document_is_valid(cluster):
    validate(cluster.call_api("/openapi.json"))


@contextmanager
def run_control_node(directory, settings=""):
    """Yields a function that completes a TLS handshake with the only node of a new cluster."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = probe.getsockname()
    node = f'name = "a", role = "control", site = "s", address = "127.0.0.1:{address[1]}"'
    (directory / "port.toml").write_text(
        f'sites = ["s"]\nnodes = [{{{node}, runtime_dir = "run"}}]'
    )
    subprocess.run([QUAYVOX, "init", "port.toml", "--output", "port"], cwd=directory, check=True)
    cluster_file = json.loads((directory / "port/cluster.json").read_text())
    (directory / "ca.pem").write_text(cluster_file["ca_certificate"])
    config = directory / "port/a/node.toml"
    config.write_text(config.read_text().replace("[control]", f"[control]\n{settings}"))

    def connect_to_host(host, root_name):
        context = ssl.create_default_context(cafile=directory / root_name)
        deadline = time.monotonic() + TIMEOUT_S
        while (connection := socket.socket()).connect_ex(address):
            connection.close()
            assert time.monotonic() < deadline and process.poll() is None
            time.sleep(0.05)
        context.wrap_socket(connection, server_hostname=host).close()

    command = [QUAYVOX, "control", "--config", config, "--api-host", "voice.example"]
    with subprocess.Popen(command) as process:
        try:
            yield connect_to_host
        finally:
            process.kill()


def test_console_ca_covers_a_host_that_the_cluster_ca_does_not(tmp_path):
    with run_control_node(tmp_path) as connect_to_host:
        connect_to_host("127.0.0.1", "ca.pem")
        with pytest.raises(ssl.SSLCertVerificationError, match="permitted subtree violation"):
            connect_to_host("voice.example", "ca.pem")
        options = ["--cluster=port/cluster.json", "--timeout-ms=60000", "--output=console.pem"]
        subprocess.run([QUAYVOX, "ctl", "console-ca", *options], cwd=tmp_path, check=True)
        for host in ["127.0.0.1", "voice.example"]:
            connect_to_host(host, "console.pem")


@contextmanager
def serve_https_as(host, cluster, directory):
    """Yields the URL of a loopback server whose certificate the cluster's CA key has signed."""
    (directory / "ca.pem").write_bytes(cluster.fetch_bytes("/ca.pem"))
    command = (
        f"openssl req -x509 -newkey rsa:2048 -nodes -keyout leaf.key -out leaf.pem -subj /CN={host}"
        f" -addext subjectAltName=DNS:{host} -addext basicConstraints=CA:FALSE -CA ca.pem -CAkey"
    )
    key_path = next(cluster.directory.rglob("ca-key.pem"))
    subprocess.run([*command.split(), key_path], cwd=directory, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory / "leaf.pem", directory / "leaf.key")
    with ThreadingHTTPServer(("127.0.0.1", 0), BaseHTTPRequestHandler) as server:
        server.socket = context.wrap_socket(
            server.socket, server_side=True, do_handshake_on_connect=False
        )
        Thread(target=server.serve_forever).start()
        try:
            yield f"https://{host}:{server.server_port}"
        finally:
            server.shutdown()


def test_browser_accepts_the_console_ca_only_for_its_hosts(cluster, browser, tmp_path):
    with browser.new_page() as page:
        with serve_https_as("voice.example", cluster, tmp_path) as url:
            assert page.goto(url).security_details()["subjectName"] == "voice.example"
        with (
            serve_https_as("other.example", cluster, tmp_path) as url,
            pytest.raises(Error, match="ERR_CERT"),
        ):
            page.goto(url)


def test_operator_certificate_is_served_for_its_host_and_reloaded(tmp_path):
    def create_certificate():
        command = (
            "openssl req -x509 -newkey rsa:2048 -nodes -keyout own.key -out own.pem"
            " -subj /CN=port -addext subjectAltName=DNS:own.example"
        )
        subprocess.run(command.split(), cwd=tmp_path, check=True, capture_output=True)

    create_certificate()
    settings = f'api_certificate = "{tmp_path}/own.pem"\napi_key = "{tmp_path}/own.key"'
    with run_control_node(tmp_path, settings) as connect_to_host:
        connect_to_host("own.example", "own.pem")
        connect_to_host("api.quayvox.internal", "ca.pem")
        create_certificate()
        connect_to_host("own.example", "own.pem")
