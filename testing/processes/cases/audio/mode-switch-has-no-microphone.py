"""A headset that starts with `--talk off` and then gets `mode ptt` must be heard, or alarm.

`--control` starts it with `--talk ptt` and a WAV file of digital silence, which is alarmed.
"""

import time
import wave

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1", "Gang 2"])
    with wave.open(str(cluster.directory / "silence.wav"), "wb") as file:
        file.setparams((1, 2, 48000, 0, "NONE", ""))
        file.writeframes(bytes(2 * 48000 * 60))
    cluster.run_ctl("channel", "add", "Lift", "--safety-critical")
    driver = cluster.create_personal_headset("Driver", ["Lift"]).start_process()
    settings = {"options": ["--input", "silence.wav"]} if is_control else {"talk_mode": "off"}
    signaller = cluster.create_personal_headset("Signaller", ["Lift"], **settings)
    signaller.start_process()
    time.sleep(3)
    replies = [signaller.run_command(command)["event"] for command in ["mode ptt", "press"]]
    time.sleep(6)
    own, other = signaller.get_status(), driver.get_status()
    print("Signaller:", own["is_talking"], own["input_level"], own["alarms"], signaller.list_cues())
    print("Driver:", other["output_level"], other["alarms"], driver.list_cues())
    is_heard = other["output_level"] > 0.01 and not other["alarms"]
    if replies == ["done", "done"] and not is_heard and not (own["alarms"] and other["alarms"]):
        return "6 s of a safety-critical burst are digital silence, and neither end has an alarm"


run_scenario(run_test)
