"""An earpiece pipe that ends is a failed device, so the safety-critical crew gets its alarm.

The driver's `--output -` goes to a player process, which is killed while the signaller talks.
`--control` stops the player with SIGSTOP, so that the pipe stalls. `--idle` omits the burst.
"""

import signal
import subprocess
import sys
import time

from testbed import run_scenario, wait_until
from testbed.audio import create_tone_fifo


def run_test(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1", "Gang 2"])
    cluster.run_ctl("channel", "add", "Lift", "--safety-critical")
    signaller = cluster.create_personal_headset("Signaller", ["Lift"]).start_process()
    cluster.create_personal_headset("Lasher", ["Lift"]).start_process()
    cluster.create_personal_headset("Driver", ["Lift"])
    event_path = cluster.directory / "driver.events"
    tone_path = create_tone_fifo(cluster.directory / "tone.wav", 500)
    options = ["--credentials", "Driver.json", "--input", tone_path, "--output", "-"]
    driver = cluster.start_process(
        [cluster.binary, "headset", *options],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=event_path.open("w"),
    )
    player = cluster.start_process(["cat"], stdin=driver.stdout, stdout=subprocess.DEVNULL)
    driver.stdout.close()
    assert wait_until(lambda: '"ready"' in event_path.read_text(), 15), "the driver is not ready"
    time.sleep(3)
    if "--idle" not in sys.argv:
        signaller.run_command("press")
    time.sleep(1)
    start_index = len(signaller.events)
    player.send_signal(signal.SIGSTOP if is_control else signal.SIGKILL)
    time.sleep(6)
    cues = signaller.list_cues(start_index=start_index)
    print("Signaller's cues:", cues, "driver's exit status:", driver.poll())
    if "member_dropped" not in cues:
        return f"the driver's earpiece failed, and the signaller got {cues} in place of the alarm"


run_scenario(run_test)
