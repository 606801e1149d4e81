"""Each codec carries speech: two radio lines of different channels send to each other. They key by
voice with one of the codecs."""

import time

from testbed import run_scenario, wait_until
from testbed.radio import wait_for_bridge
from testbed.telephone import SPEECH_DIRECTORY, has_speech

ADDRESSES = ["127.3.0.1:5004", "127.3.0.2:5004"]


def run_test(cluster, _):
    cluster.start_sites({"north": ["control-1", "relay-1", "relay-2", "bridge-1"]})
    for index, (channel, user) in enumerate([("Gate", "Anna"), ("Yard", "Bo")]):
        cluster.add_crew(channel, "north", user)
        addresses = ["--rtp-listen", ADDRESSES[index], "--rtp-send", ADDRESSES[1 - index]]
        cluster.run_ctl("line", "add", f"Radio {index}", "--channel", channel, *addresses)
    listener = cluster.start_headset("Bo", "off", is_recorded=True)
    recording = str(min(SPEECH_DIRECTORY.glob("*.wav")))
    talker = cluster.create_headset("Anna", "open", options=["--input", recording])
    for codec, detects_voice in [("pcma", "false"), ("g722", "false"), ("opus", "true")]:
        for name in ("Radio 0", "Radio 1"):
            cluster.run_ctl(
                "line", "update", name, "--codec", codec, "--detect-voice", detects_voice
            )
            wait_for_bridge(cluster, name)
        time.sleep(1)
        start_index = len(listener.chunks)
        talker.start_process()
        if not wait_until(lambda index=start_index: has_speech(listener, index), 10, 0.2):
            return f"no speech arrives with {codec}"
        talker.stop_process()


run_scenario(run_test)
