"""The restore of this cluster's own backup must keep the audit log and revocations, even if the
backup is older than the
searchable 64 MiB and from an earlier lineage. --control omits the earlier restore, which starts
the second lineage."""

import gzip
import os
import time

from testbed import ONE_SITE, find_tone_intervals, format_time, run_scenario, wait_until


def restore_old_backup(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    os.environ["QUAYVOX_TIMEOUT_MS"] = "60000"
    long_name = "n" * 128
    cluster.run_ctl("user", "add", long_name)
    cluster.add_member("Anna", "Spare")
    cluster.run_ctl("backup", "--output", "old.backup")
    if not is_control:
        cluster.run_ctl("restore", "old.backup", "--confirm")
    for _ in range(36):
        cluster.apply_operations(*[{"op": "mute", "user": long_name}] * 15000)
    cluster.run_ctl("user", "revoke", "Anna")
    cluster.run_ctl("user", "remove", "Anna")
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Bo", "Crane 4")
    talker = cluster.start_headset("Bo", frequency_hz=700)
    time.sleep(3)
    pressed_at = talker.talk(2)
    time.sleep(2)
    assert find_tone_intervals(
        cluster.export_recording("Crane 4", pressed_at - 1, pressed_at + 3)[1], 700
    ), "nothing was recorded"
    cluster.try_ctl("restore", "old.backup", "--confirm", "--revive-removed-users")
    time.sleep(3)
    failures = []
    is_archived = any(
        b"Crane 4" in gzip.decompress(path.read_bytes())
        for path in cluster.directory.glob("port/*/data/audit-archive/*.gz")
    )
    if "Crane 4" not in cluster.try_ctl("audit", "--search", "Crane 4").stdout and not is_archived:
        failures.append("the newest changes are in neither the audit log nor any archive")
    if cluster.try_ctl(
        "recording",
        "timeline",
        "Crane 4",
        "--from",
        format_time(pressed_at - 1),
        "--until",
        format_time(pressed_at + 3),
    ).returncode:
        failures.append("the recording of Crane 4 is unreachable")
    anna = cluster.start_headset("Anna", "off", waits_until_ready=False)
    if (
        wait_until(lambda: anna.find_events("ready"), 8)
        and cluster.get_json("user", "show", "Anna")["headsets"]
    ):
        failures.append("Anna's revoked headset is enrolled and ready again")
    return "; ".join(failures)


run_scenario(restore_old_backup)
