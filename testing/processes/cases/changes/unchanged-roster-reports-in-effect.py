"""A repeated `roster apply --wait` waits for the first one's headsets. `--control` omits the
unrelated change between them."""

import time

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster(relay_counts={"north": 2, "south": 2}, channels=["Gang 1", "Gang 2"])
    anna, ben = (
        cluster.create_personal_headset(name, ["Gang 1"], ["--site", "south"]).start_process()
        for name in ["Anna", "Ben"]
    )
    time.sleep(2)
    cluster.cut_network("wan", cluster.relays[2:], cluster.relays[:2] + cluster.controls)
    (cluster.directory / "roster.csv").write_text("Name;Channel\nAnna;Gang 2\n")
    assert cluster.try_ctl("roster", "apply", "roster.csv", "--wait").returncode == 5
    if not is_control:
        cluster.add_user("Zed")
    result = cluster.try_ctl("roster", "apply", "roster.csv", "--wait")
    anna.send_burst()
    assert ben.find_events("talker_started", talker="Anna"), "the site is not cut off"
    stale = cluster.try_ctl("roster", "apply", "roster.csv", "--expected-version", "2")
    print(f"with a stale --expected-version, the exit status is {stale.returncode}")
    if result.returncode == 0:
        return (
            f"the repeated roster printed {result.stdout.strip()!r} and exited with 0, while Anna"
            " still talks to Gang 1"
        )


run_scenario(run_test)
