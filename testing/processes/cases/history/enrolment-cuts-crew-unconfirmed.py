"""Enrolling a pooled device cuts its holder out of a safety-critical channel in use. --case
credentials|token; --control uses `device revoke`."""

import subprocess
import time

from cluster_fixture import require, run_scenario
from core_fixture import add_crew, extract_token, get_case, require_ctl, start_headsets


def run_test(cluster, is_control):
    cluster.start_cluster()
    add_crew(cluster, "Crane", "north", "Anna", "Ben")
    for line in (
        "channel update Crane --safety-critical true",
        "user update Anna --badge B1234",
        "device add A17 --site north",
    ):
        require_ctl(cluster, *line.split())
    (device,) = start_headsets(cluster, "north", "A17")
    (ben,) = start_headsets(cluster, "north", "Ben", options=["--talk=open"])
    print(device.send_command("sign-in B1234"))
    require(lambda: cluster.call_api("/v1/user?name=Anna")["online"], "Anna's sign-in", 10)
    time.sleep(4)
    start = time.time()
    assert device.measure_audible_s(ben, start - 2, start) > 1
    if is_control:
        result = cluster.run_ctl("device", "revoke", "A17")
    elif get_case("credentials") == "credentials":
        result = cluster.run_ctl("device", "credentials", "A17", "--output", "spare.json")
    elif (result := cluster.run_ctl("device", "enrol", "A17")).returncode == 0:
        result = subprocess.run(
            [
                cluster.binary,
                "headset",
                "enrol",
                extract_token(result.stdout),
                "--credentials",
                cluster.directory / "spare.json",
            ],
            capture_output=True,
            text=True,
        )
    print(result.returncode, result.stdout, result.stderr)
    time.sleep(4)
    audible_s = device.measure_audible_s(ben, time.time() - 2, time.time())
    return audible_s < 0.5 and f"with no confirmation, Anna hears {audible_s} s of Ben's last 2 s"


run_scenario(run_test)
