"""An uploaded message reaches each relay of its site, also one with a new disk, and a headset plays
it. A bad file gets an error, and changes nothing.
A control group that is rebuilt from an older backup recovers the message."""

import time
import wave
from types import SimpleNamespace

from testbed import run_scenario, wait_until
from testbed.audio import generate_tone

MESSAGE = SimpleNamespace(frequency_hz=1570)


def run_test(cluster, _):
    cluster.start_cluster()
    cluster.add_crew("Gang", "north", "Anna")
    with wave.open(str(cluster.directory / "message.wav"), "wb") as file:
        file.setparams((1, 2, 48_000, 0, "NONE", ""))
        file.writeframes(generate_tone(MESSAGE.frequency_hz, 48_000))
    cluster.run_ctl("backup", "--output", "before.backup")
    cluster.run_ctl("evacuation", "message", "north", "message.wav")
    truncated = (cluster.directory / "message.wav").read_bytes()[:50_000]
    for contents, cause in [(b"name,site\n", "is not WAV"), (truncated, "incomplete")]:
        (cluster.directory / "bad.wav").write_bytes(contents)
        result = cluster.try_ctl("evacuation", "message", "north", "bad.wav")
        if result.returncode != 1 or cause not in result.stderr:
            return f"a bad file exited with {result.returncode}: {result.stderr}"
    cluster.stop_node("north-1")
    cluster.nodes["north-1"].start_process(disk="empty")

    def is_distributed():
        assets = cluster.get_json("evacuation", "message", "north")
        return (assets["message_duration_ms"], assets["updated_relay_count"]) == (1000, 2)

    if not wait_until(is_distributed, interval_s=0.3):
        return f"the relays lack the message: {cluster.get_json('evacuation', 'message', 'north')}"
    [anna] = cluster.start_recorded_headsets("north", "Anna", talk_mode="off")
    start = time.time()
    cluster.run_ctl("evacuation", "start", "north")
    if not wait_until(lambda: anna.measure_audible_s(MESSAGE, start, time.time()) > 0.5, 60, 0.5):
        return "the headset did not play the message"

    for node in cluster.controls:
        node.kill_process()
        node.erase_disk()
        node.run_program("--restore-disk", "before.backup")
    for node in cluster.controls:
        node.start_process()
    cluster.wait_for_changes("Probe")
    if not wait_until(is_distributed, interval_s=0.3):
        return "the rebuilt control group has not recovered the message from the relays"


run_scenario(run_test)
