"""The restore of this cluster's own backup must keep the audit log and revocations, even if the
backup is older than the
searchable 64 MiB and from an earlier lineage. --control omits the earlier restore, which starts
the second lineage."""

import gzip
import os
import time

from recording_cluster import Headset, find_tone_intervals, format_time, run_scenario, wait_until


def restore_old_backup(cluster, is_control):
    os.environ["QUAYVOX_TIMEOUT_MS"] = "60000"
    long_name = "n" * 128
    cluster.run_ctl("user", "add", long_name)
    cluster.add_user("Anna", "Spare")
    cluster.run_ctl("backup", "--output", "old.backup")
    if not is_control:
        cluster.run_ctl("restore", "old.backup", "--confirm")
    for _ in range(36):
        cluster.apply_operations(*[{"op": "mute", "user": long_name}] * 15000)
    cluster.run_ctl("user", "revoke", "Anna")
    cluster.run_ctl("user", "remove", "Anna")
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_user("Bo", "Crane 4")
    talker = cluster.start_headset("Bo", 700, ["--talk", "ptt"])
    time.sleep(3)
    pressed_at = talker.talk(2)
    time.sleep(2)
    assert find_tone_intervals(
        cluster.export_recording("Crane 4", pressed_at - 1, pressed_at + 3)[1], 700
    ), "nothing was recorded"
    cluster.print_ctl("restore", "old.backup", "--confirm", "--revive-removed-users")
    time.sleep(3)
    failures = []
    is_archived = any(
        b"Crane 4" in gzip.decompress(path.read_bytes())
        for path in cluster.directory.glob("port/*/data/audit-archive/*.gz")
    )
    if (
        "Crane 4" not in cluster.print_ctl("audit", "--search", "Crane 4").stdout
        and not is_archived
    ):
        failures.append("the newest changes are in neither the audit log nor any archive")
    if cluster.print_ctl(
        "recording",
        "timeline",
        "Crane 4",
        "--from",
        format_time(pressed_at - 1),
        "--until",
        format_time(pressed_at + 3),
    ).returncode:
        failures.append("the recording of Crane 4 is unreachable")
    anna = Headset(cluster, "Anna")
    if (
        wait_until(lambda: anna.find_events("ready"), 8)
        and cluster.get_json("user", "show", "Anna")["headsets"]
    ):
        failures.append("Anna's revoked headset is enrolled and ready again")
    return "; ".join(failures)


run_scenario(restore_old_backup)
