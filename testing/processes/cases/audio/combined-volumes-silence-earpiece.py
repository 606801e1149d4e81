"""An earpiece that the sound server has silenced must warn the safety-critical crew.

The device's and the stream's volumes are both 15%, which gives -99 dB. `--control` sets only
the device's, to 9% (-63 dB).
"""

import time

from testbed import run_scenario
from testbed.sound_server import SoundServer


def run_test(cluster, is_control):
    cluster.start_cluster()
    cluster.create_routes(
        dict.fromkeys(["Anna", "Ben"], "north"),
        {"Crane": (["Anna", "Ben"], {"safety_critical": True})},
    )
    server = SoundServer(cluster)
    server.add_sink("earpiece")
    ben, anna = (
        cluster.start_headset("Ben", "open", is_recorded=True),
        cluster.start_headset(
            "Anna", "off", is_recorded=True, options=["--output", "pulse:earpiece"]
        ),
    )
    server.record_sink("earpiece", anna)
    time.sleep(4)
    assert anna.measure_gain_db(ben) > -6, "Anna does not hear Ben"
    start = time.time()
    server.run_pactl(f"set-sink-volume earpiece {9 if is_control else 15}%")
    if not is_control:
        server.run_pactl(
            f"set-sink-input-volume {server.run_pactl('list short sink-inputs').split()[0]} 15%"
        )
    time.sleep(3)
    gain_db = anna.measure_gain_db(ben, 3)
    print(f"Anna hears Ben at {gain_db} dB; cues of Ben {ben.list_cues(start)}")
    if gain_db < -60 and not ben.find_events("cue", start, cue="member_dropped"):
        return "Anna's earpiece is silent, and Ben gets no alarm"


run_scenario(run_test)
