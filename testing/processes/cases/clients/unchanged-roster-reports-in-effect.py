"""A repeated `roster apply --wait` waits for the first one's headsets. `--control` omits the
unrelated change between them."""

import subprocess
import time

from client_cluster import run_scenario


def run_test(cluster, is_control):
    anna, ben = (
        cluster.create_personal_headset(name, ["Gang 1"], ["--site", "south"]).start_process()
        for name in ["Anna", "Ben"]
    )
    time.sleep(2)
    south, others = (
        ", ".join(
            str(port)
            for name, port in cluster.ports.items()
            if name.startswith("south") == is_south
        )
        for is_south in (True, False)
    )
    for source, destination in [(south, others), (others, south)]:
        subprocess.run(
            [
                "nft",
                (
                    f"add rule ip faults input udp sport {{ {source} }} udp dport {{ {destination}"
                    " } drop"
                ),
            ],
            check=True,
        )
    (cluster.directory / "roster.csv").write_text("Name;Channel\nAnna;Gang 2\n")
    assert cluster.run_ctl("roster", "apply", "roster.csv", "--wait", check=False).returncode == 5
    if not is_control:
        cluster.add_user("Zed")
    result = cluster.run_ctl("roster", "apply", "roster.csv", "--wait", check=False)
    anna.send_burst()
    assert ben.find_events("talker_started", talker="Anna"), "the site is not cut off"
    stale = cluster.run_ctl("roster", "apply", "roster.csv", "--expected-version", "2", check=False)
    print(f"with a stale --expected-version, the exit status is {stale.returncode}")
    if result.returncode == 0:
        return (
            f"the repeated roster printed {result.stdout.strip()!r} and exited with 0, while Anna"
            " still talks to Gang 1"
        )


run_scenario(run_test, sites=("north", "south"))
