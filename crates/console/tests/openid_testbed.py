"""A cluster whose control nodes use `openid_provider.js`."""

import copy
import json
import ssl
import subprocess
import urllib.request
from contextlib import contextmanager
from pathlib import Path

from local_cluster import TIMEOUT_S, run_cluster, run_process

CLIENT_SECRET = "client-secret-4f1c9a"
CONFIGURATION = """
[control.openid]
name = "Port directory"
issuer = "{issuer}"
client_id = "quayvox"
client_secret_file = "{directory}/client-secret"
ca_certificate = "{directory}/provider.crt"
check_interval_s = 1
groups = [
  {{ name = "staff", role = "viewer" }},
  {{ name = "north", role = "dispatcher", sites = ["{site}"] }},
  {{ name = "it", role = "admin" }},
]
"""


class Provider:
    def __init__(self, process, certificate_path):
        self.process = process
        lines = (line.split() for line in process.stdout)
        self.issuer = next(words[1] for words in lines if words[:1] == ["issuer"])
        self.tls_context = ssl.create_default_context(cafile=certificate_path)
        self.people = {}

    def call_endpoint(self, path, body):
        request = urllib.request.Request(self.issuer + path, json.dumps(body).encode())
        with urllib.request.urlopen(request, timeout=TIMEOUT_S, context=self.tls_context) as answer:
            return json.load(answer)

    def change_settings(self, **settings):
        self.call_endpoint("/settings", {"people": self.people, **settings})

    def put_person(self, subject, **fields):
        self.people.setdefault(subject, {"name": subject}).update(fields)
        self.change_settings()

    def read_log(self):
        return self.call_endpoint("/log", {})


@contextmanager
def run_provider(directory):
    certificate_path, key_path = directory / "provider.crt", directory / "provider.key"
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=idp"
    extensions = ["subjectAltName=IP:127.0.0.1", "basicConstraints=CA:FALSE"]
    options = [word for extension in extensions for word in ("-addext", extension)]
    options += ["-out", certificate_path, "-keyout", key_path]
    subprocess.run([*command.split(), *options], check=True, capture_output=True)
    script = Path(__file__).with_name("openid_provider.js")
    arguments = [script, certificate_path, key_path, CLIENT_SECRET]
    with run_process("node", *arguments, stdout=subprocess.PIPE) as process:
        yield Provider(process, certificate_path)


def configure_node(path, provider, directory, site="site-0"):
    """Adds `provider`, which runs in `directory`, to a control node's node.toml at `path`."""
    (directory / "client-secret").write_text(CLIENT_SECRET + "\n")
    with path.open("a") as file:
        file.write(CONFIGURATION.format(issuer=provider.issuer, directory=directory, site=site))


@contextmanager
def run_openid_cluster(directory, provider):
    with run_cluster(directory / "cluster") as cluster:
        names = [node["name"] for node in cluster.control_nodes]
    for name in names:
        configure_node(cluster.directory / "nodes" / name / "node.toml", provider, directory)
    with run_cluster(directory / "cluster") as cluster:
        redirect_uris = [f"https://{node['api_address']}/" for node in cluster.control_nodes]
        provider.change_settings(redirect_uris=redirect_uris)
        yield cluster


def create_client(cluster, token, node=None):
    """Returns a copy of `cluster` whose `call_api` sends `token` to `node`."""
    client = copy.copy(cluster)
    client.token = token
    if node:
        client.url = f"https://{node['api_address']}"
    return client
