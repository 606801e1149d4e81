"""After a backup, recording is turned on for Crane, Bo joins it, and hears Anna. The control nodes
and the relays then lose their disks, and are rebuilt as the manual says. The recorders are intact.
The export must have the speech, or at least not claim that Crane was not recorded, and `explain`
must not claim without a warning that Anna was not routed to Bo.

--new-channel adds Crane only after the backup.
--control keeps the relays' disks."""

import shutil
import subprocess
import sys
import time

from testbed import CONTROLS, ONE_SITE, RELAYS, find_tone_intervals, format_time, run_scenario


def run_case(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    is_new_channel = "--new-channel" in sys.argv
    if not is_new_channel:
        cluster.run_ctl("channel", "add", "Crane")
    cluster.add_member("Anna", "Spare" if is_new_channel else "Crane")
    cluster.add_member("Bo", "Spare")
    cluster.run_ctl("backup", "--output", "port.backup")
    if is_new_channel:
        cluster.run_ctl("channel", "add", "Crane")
        cluster.run_ctl("leave", "Anna", "Spare")
        cluster.run_ctl("join", "Anna", "Crane")
    cluster.run_ctl("channel", "update", "Crane", "--recorded", "true")
    cluster.run_ctl("join", "Bo", "Crane")
    anna, _ = (
        cluster.start_headset("Anna", frequency_hz=500),
        cluster.start_headset("Bo", frequency_hz=700),
    )
    time.sleep(1)
    pressed_s = anna.talk(1)
    time.sleep(5)
    interval = (pressed_s - 0.5, pressed_s + 2)
    assert find_tone_intervals(cluster.export_recording("Crane", *interval)[1], 500)

    for name in CONTROLS + RELAYS:
        cluster.stop_node(name)
        if name in CONTROLS or not is_control:
            shutil.rmtree(cluster.nodes[name].data_directory)
            shutil.rmtree(cluster.directory / "run" / name, ignore_errors=True)
    for name in CONTROLS:
        command = ["control", "--config", f"port/{name}/node.toml", "--restore-disk", "port.backup"]
        subprocess.run([cluster.binary, *command], cwd=cluster.directory, check=True)
    for name in CONTROLS + RELAYS:
        cluster.start_node(name)
    cluster.wait_for_changes("Probe")
    cluster.run_ctl("restore", "port.backup", "--confirm")
    time.sleep(3)

    print(cluster.verify_store("recorder-1").stdout)
    selection = ["Crane", "--from", format_time(interval[0]), "--until", format_time(interval[1])]
    export = cluster.try_ctl("recording", "export", *selection, "--output", "after.wav")
    if export.returncode:
        return f"the export fails: {export.stderr.strip()}"
    timeline = cluster.print_timeline("Crane", *interval)
    explanation = cluster.try_ctl("explain", "Anna", "Bo", "--at", format_time(pressed_s + 0.5))
    failures = []
    if not find_tone_intervals(cluster.directory / "after.wav", 500):
        failures.append(f"the stored speech is not exported; warnings: {timeline['warnings']}")
    if "is not routed" in explanation.stdout and "another version" not in explanation.stdout:
        failures.append("explain denies the route, with no warning")
    return "; ".join(failures)


run_scenario(run_case)
