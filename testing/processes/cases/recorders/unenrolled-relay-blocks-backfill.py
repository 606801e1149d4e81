"""A new site has a relay that has not enrolled yet. A recorder with a new disk must still copy from
its healthy partner. --control omits that relay."""

import time

from testbed import ONE_SITE, find_tone_intervals, run_scenario


def run_case(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Anna", "Crane 4")
    anna = cluster.start_headset("Anna", frequency_hz=700)
    time.sleep(3)
    pressed_at = anna.talk(2)
    cluster.run_ctl("site", "add", "south")
    if not is_control:
        cluster.run_ctl(
            "node",
            "add",
            "relay-3",
            "--role",
            "relay",
            "--site",
            "south",
            "--address",
            "127.0.2.3:7400",
        )
    time.sleep(6)
    cluster.replace_disk("recorder-1")
    time.sleep(45)
    cluster.try_ctl("status")
    print([path.read_text() for path in cluster.directory.glob("port/*/data/backfill.json")])
    cluster.stop_node("recorder-2")
    time.sleep(3)
    report, path = cluster.export_recording("Crane 4", pressed_at - 1, pressed_at + 3)
    return (
        not find_tone_intervals(path, 700)
        and f"recorder-1 copied nothing in 45 s: {report['warnings']}"
    )


run_scenario(run_case)
