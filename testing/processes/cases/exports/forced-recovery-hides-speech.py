"""Anna talks after the last change, and two control nodes are then lost for good. After
`ctl recover --confirm`, her speech must still be exported.

--lossy turns recording on in a change that the recovery loses.
--control keeps the control nodes."""

import shutil
import sys
import time

from testbed import (
    CONTROLS,
    ONE_SITE,
    RELAYS,
    find_tone_intervals,
    format_time,
    run_scenario,
    wait_until,
)


def run_case(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    is_lossy = "--lossy" in sys.argv
    cluster.run_ctl("channel", "add", "Crane")
    cluster.add_member("Anna", "Crane")
    cluster.add_member("Bo", "Crane")
    if is_lossy:
        time.sleep(1)
        cluster.stop_node("control-1")
        cluster.wait_for_changes("Yard")
    cluster.run_ctl("channel", "update", "Crane", "--recorded", "true")
    anna = cluster.start_headset("Anna", frequency_hz=500)
    time.sleep(3)
    pressed_at = anna.talk(1)
    time.sleep(4)
    if not is_control:
        for name in CONTROLS[1:] + (RELAYS if is_lossy else []):
            cluster.stop_node(name)
            shutil.rmtree(cluster.nodes[name].data_directory)
            shutil.rmtree(cluster.directory / "run" / name, ignore_errors=True)
        for name in ["control-1", *RELAYS] if is_lossy else []:
            cluster.start_node(name)
        time.sleep(8)
        assert wait_until(lambda: not cluster.try_ctl("recover", "--confirm").returncode)
    cluster.wait_for_changes("Probe")
    interval = ["--from", format_time(pressed_at - 1), "--until", format_time(pressed_at + 2)]
    export = cluster.try_ctl("recording", "export", "Crane", *interval, "--output", "after.wav")
    if export.returncode or not find_tone_intervals(cluster.directory / "after.wav", 500):
        return "the stored speech is not exported"
    explanation = cluster.try_ctl("explain", "Anna", "Bo", "--at", format_time(pressed_at + 0.5))
    return "had not reached" in explanation.stdout and "explain names a version of the recovery"


run_scenario(run_case)
