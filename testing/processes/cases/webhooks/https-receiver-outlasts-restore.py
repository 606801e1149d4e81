"""An HTTPS receiver gets nothing until the control nodes trust its certificate. A new cluster that
restores the backup posts to it with the same secret, and repeats no past emergency. A restore does
not revive a removed webhook."""

import os
import ssl
import subprocess

from testbed import run_scenario
from testbed.webhook_receiver import WebhookReceiver

SITES = {"north": ["control-1", "control-2", "control-3", "north-1"]}


def create_tls_context(directory):
    """Returns a server's context, whose self-signed certificate is `directory`/receiver.crt."""
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test"
    command += " -keyout receiver.key -out receiver.crt -addext subjectAltName=IP:127.0.0.1"
    command += " -addext basicConstraints=CA:FALSE"
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory / "receiver.crt", directory / "receiver.key")
    return context


def handle_emergency(cluster, name):
    cluster.add_crew(f"Gang of {name}", "north", name)
    sender = cluster.start_headset(name)
    sender.run_command("emergency")
    sender.require_event("emergency")
    cluster.wait_for_changes(f"After {name}")
    cluster.run_ctl("alert", "acknowledge", "--place=north")
    cluster.wait_for_changes(f"After the acknowledgement of {name}")


def run_test(cluster, _is_control):
    cluster.start_sites(SITES)
    receiver = WebhookReceiver(cluster, tls_context=create_tls_context(cluster.directory))
    error = cluster.try_ctl("webhook", "test", receiver.id).stderr
    if "certificate" not in error or receiver.attempts:
        return f"the test of an untrusted receiver printed {error}"
    handle_emergency(cluster, "Anna")
    cluster.run_ctl("backup", "--output", "first.backup")

    os.environ["SSL_CERT_FILE"] = str(cluster.directory / "receiver.crt")
    cluster.replace_cluster(SITES)
    cluster.run_ctl("restore", "first.backup", "--confirm")
    handle_emergency(cluster, "Bo")
    names = [event["emergency"]["user_name"] for event in receiver.wait_for_events("emergency", 2)]
    if names != ["Bo", "Bo"]:
        return f"the receiver got the events of {names}"
    cluster.run_ctl("webhook", "remove", receiver.id)
    cluster.run_ctl("restore", "first.backup", "--confirm")
    return "a restore revived the webhook" if cluster.get_json("webhook", "list") else None


run_scenario(run_test)
