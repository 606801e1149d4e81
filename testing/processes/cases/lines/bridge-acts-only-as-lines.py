"""A bridge gets a certificate for a line's slot, but none for a person. Nobody else gets one for a
slot, and a removed bridge gets none."""

import http.client
import json
import ssl
import subprocess

from testbed import run_scenario


def request_certificates(cluster, credentials_path, users):
    """Returns the status, and the ids of the users that got a certificate."""
    tls, path = json.loads(credentials_path.read_text())["tls"], cluster.directory / "client.pem"
    path.write_text(tls["certificate"] + tls["private_key"])
    command = ["openssl", "req", "-new", "-subj", "/CN=slot", "-key", path]
    body = {"certificate_request": subprocess.check_output(command, text=True), "users": users}
    context = ssl.create_default_context(cadata=tls["ca_certificate"])
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    context.load_cert_chain(path)
    connection = http.client.HTTPSConnection(cluster.controls[0].endpoint, context=context)
    headers = {"Content-Type": "application/json"}
    connection.request("POST", "/v1/bridge/certificates", json.dumps(body), headers)
    response = connection.getresponse()
    return response.status, list(map(int, json.load(response).get("certificates", [])))


def run_test(cluster, _):
    cluster.start_sites({"north": ["control-1", "relay-1", "relay-2", "bridge-1"]})
    cluster.add_member("Anna", "Spare")
    cluster.run_ctl("line", "add", "Phone", "--extension", "700", "--channel", "Spare")
    users = [cluster.get_json("user", "show", name)["id"] for name in ("Anna", "Phone")]
    paths = {name: node.directory / "credentials.json" for name, node in cluster.nodes.items()}
    if (result := request_certificates(cluster, paths["bridge-1"], users)) != (200, users[1:]):
        return f"a bridge that asks for the users {users} gets {result}"
    for command in (["credentials", "Phone", "--output", "phone.json"], ["enrol", "Phone"]):
        if cluster.try_ctl("user", *command).returncode != 1:
            return f"ctl user {command} accepts a line's slot"
    cluster.run_ctl("node", "remove", "bridge-1")
    for path in (paths["bridge-1"], paths["relay-1"], cluster.directory / "Anna.json"):
        if (result := request_certificates(cluster, path, users)) != (403, []):
            return f"{path} gets {result}"


run_scenario(run_test)
