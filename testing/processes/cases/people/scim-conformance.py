"""Runs `scim2-tester` against the schemas that the server declares."""

import ssl

from httpx2 import Client
from scim2_client.engines.httpx2 import SyncSCIMClient
from scim2_tester import Status, check_server

from testbed import run_scenario

MIN_CHECK_COUNT = 100


def run_test(cluster, is_control):
    cluster.start_cluster(channels=["Gang"])
    token = cluster.get_json("token", "add", "provider", "--role", "dispatcher")["token"]
    context = ssl.create_default_context(cadata=cluster.read_cluster_file()["ca_certificate"])
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    for seed, node in enumerate(cluster.controls):
        with Client(
            base_url=f"https://{node.endpoint}/scim/v2",
            headers={"Authorization": f"Bearer {token}"},
            verify=context,
            trust_env=False,
            timeout=30,
        ) as client:
            results = check_server(SyncSCIMClient(client), seed=seed)
        passed = (Status.SUCCESS, Status.COMPLIANT)
        failures = [f"{item.id}: {item.reason}" for item in results if item.status not in passed]
        if failures or len(results) < MIN_CHECK_COUNT:
            return f"{len(failures)} of {len(results)} checks fail:\n" + "\n".join(failures)
        cluster.print_step(f"{node.name} passes {len(results)} checks")
    if users := cluster.get_json("user", "list"):
        return f"the deleted SCIM users remain: {users}"


run_scenario(run_test)
