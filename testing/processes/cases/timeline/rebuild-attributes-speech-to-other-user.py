"""Carl is added after a backup, and talks in a recorded channel. The control nodes and relays lose
their disks, and are rebuilt as the manual says. Dora is added next, and gets Carl's id. The
timeline and the archive must not attribute Carl's speech to her.

--keep-relays leaves the relays' disks. --control restores the backup with no loss of disks."""

import shutil
import subprocess
import sys
import time
import zipfile

from testbed import CONTROLS, ONE_SITE, RELAYS, format_time, run_scenario, select_events, wait_until


def rebuild_cluster(cluster):
    for name in CONTROLS + RELAYS:
        cluster.stop_node(name)
        if name in CONTROLS or "--keep-relays" not in sys.argv:
            shutil.rmtree(cluster.nodes[name].data_directory)
            shutil.rmtree(cluster.directory / "run" / name, ignore_errors=True)
    time.sleep(4)
    for name in CONTROLS:
        command = ["control", "--config", f"port/{name}/node.toml", "--restore-disk", "port.backup"]
        subprocess.run([cluster.binary, *command], cwd=cluster.directory, check=True)
    for name in CONTROLS + RELAYS:
        cluster.start_node(name)


def run_case(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    cluster.run_ctl("channel", "add", "Crane", "--recorded")
    cluster.add_member("Anna", "Crane")
    cluster.run_ctl("backup", "--output", "port.backup")
    cluster.add_member("Carl", "Crane")
    carl, anna = (
        cluster.start_headset("Carl", frequency_hz=500),
        cluster.start_headset("Anna", "off"),
    )
    time.sleep(2)
    pressed_s = carl.talk(1.5)
    time.sleep(4)
    carl.stop_process()
    anna.stop_process()
    if not is_control:
        rebuild_cluster(cluster)
    restore = ["restore", "port.backup", "--confirm", "--key", "restore"]
    assert wait_until(lambda: cluster.try_ctl(*restore).returncode == 0, 60)
    cluster.add_member("Dora", "Crane")
    time.sleep(3)
    interval = (pressed_s - 1, time.time() - 1)
    timeline = cluster.print_timeline("Crane", *interval)
    talkers = [event["user"] for event in select_events(timeline, "burst")]
    with zipfile.ZipFile(cluster.export_recording("Crane", *interval, "all.zip")[1]) as archive:
        files = [name for name in archive.namelist() if name.startswith("bursts/")]
    assert talkers, "the timeline has no burst"
    explanation = cluster.try_ctl("explain", "Dora", "Anna", "--at", format_time(interval[1]))
    if "played" in explanation.stdout or "Dora spoke in" in explanation.stdout:
        return "explain gives Carl's burst as Dora's"
    return "Dora" in talkers and f"Dora never spoke, but the talkers are {talkers}, in {files}"


run_scenario(run_case)
