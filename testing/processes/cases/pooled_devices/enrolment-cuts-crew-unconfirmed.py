"""Enrolling a pooled device cuts its holder out of a safety-critical channel in use. --case
credentials|token; --control uses `device revoke`."""

import time

from testbed import get_case, require, run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster()
    cluster.add_crew("Crane", "north", "Anna", "Ben")
    for line in (
        "channel update Crane --safety-critical true",
        "user update Anna --badge B1234",
        "device add A17 --site north",
    ):
        cluster.run_ctl(*line.split())
    (device,) = cluster.start_recorded_headsets("north", "A17")
    (ben,) = cluster.start_recorded_headsets("north", "Ben", talk_mode="open")
    print(device.run_command("sign-in B1234"))
    require(lambda: cluster.api.get_reply("/v1/user?name=Anna")["online"], "Anna's sign-in", 10)
    time.sleep(4)
    start = time.time()
    assert device.measure_audible_s(ben, start - 2, start) > 1
    if is_control:
        result = cluster.try_ctl("device", "revoke", "A17")
    elif get_case("credentials") == "credentials":
        result = cluster.try_ctl("device", "credentials", "A17", "--output", "spare.json")
    elif (result := cluster.try_ctl("device", "enrol", "A17")).returncode == 0:
        result = cluster.enrol_headset(result, "spare.json")
    print(result.returncode, result.stdout, result.stderr)
    time.sleep(4)
    audible_s = device.measure_audible_s(ben, time.time() - 2, time.time())
    return audible_s < 0.5 and f"with no confirmation, Anna hears {audible_s} s of Ben's last 2 s"


run_scenario(run_test)
