"""A radio on a sound card is keyed by voice, with a tone as its lead. A device or serial port that
cannot be opened makes a dead line, in the status and in Prometheus."""

import glob
import os
import subprocess
import time
from types import SimpleNamespace

from testbed import CONTROLS, RELAYS, Headset, require, run_scenario, wait_until
from testbed.radio import get_line, wait_for_bridge
from testbed.sound_server import SoundServer

LEAD_TONE = SimpleNamespace(frequency_hz=1000)
ALSA_CONFIG = """pcm.radio {
    type asym
    playback.pcm { type pulse; device "to_radio" }
    capture.pcm { type pulse; device "from_radio.monitor" }
}"""


def run_test(cluster, _):
    server = SoundServer(cluster)
    for name in ("to_radio", "from_radio"):
        server.add_sink(name)
    (cluster.directory / ".asoundrc").write_text(ALSA_CONFIG)
    cluster.start_sites({"north": [*CONTROLS, *RELAYS, "bridge-1"]})
    cluster.add_crew("Gate", "north", "Anna")
    anna = cluster.start_headset("Anna", frequency_hz=600, is_recorded=True)
    transmitter = Headset(cluster, "transmitter", is_recorded=True)
    server.record_sink("to_radio", transmitter)
    line_options = ["--channel", "Gate", "--bridge", "bridge-1", "--sound-device", "absent"]
    cluster.run_ctl("line", "add", "VHF", *line_options)

    def has_problem(text):
        return wait_until(lambda: text in (get_line(cluster, "VHF")["problem"] or ""))

    if not has_problem('cannot open sound_device "absent"'):
        return f"a missing sound card gives {get_line(cluster, 'VHF')}"
    if 'kind="bridge_line_dead"' not in cluster.controls[0].get_monitoring("/metrics")[1]:
        return "a control node's metrics lack the dead line"
    bridge = cluster.nodes["bridge-1"]
    if 'quayvox_bridge_radio_up{line="VHF"} 0' not in bridge.get_monitoring("/metrics")[1]:
        return "the bridge's metrics lack the dead line"
    # A pseudoterminal has no control lines.
    port = os.ttyname(os.openpty()[1])
    cluster.run_ctl("line", "update", "VHF", "--sound-device", "radio", "--serial-port", port)
    if (
        not has_problem("cannot use serial_port")
        or "bridge_line_dead" not in cluster.get_problem_kinds()
    ):
        return f"an unusable serial port gives {get_line(cluster, 'VHF')}"
    cluster.run_ctl("line", "update", "VHF", "--serial-port", "")
    wait_for_bridge(cluster, "VHF")
    time.sleep(1)

    start = anna.talk(2)
    if not wait_until(lambda: transmitter.measure_audible_s(anna, start, time.time()) > 1.2, 10):
        return "Anna's speech does not reach the sound card"
    lead, speech = (
        transmitter.get_audible_times(tone, start, time.time()) for tone in (LEAD_TONE, anna)
    )
    if sum(time_s < speech[len(speech) // 2] for time_s in lead) < 10:
        return "no tone precedes the speech"
    time.sleep(1.5)
    start = time.time()
    recording = glob.glob("/usr/share/pocketsphinx/test/data/librivox/*.wav")[0]
    cluster.start_process(["paplay", "--device=from_radio", recording], stdout=subprocess.DEVNULL)
    if not anna.wait_for_event("talker_started", start, talker="VHF"):
        return "speech from the sound card does not reach Anna"
    require(lambda: not anna.get_status()["channels"][0]["talkers"], "the end of the reception")


run_scenario(run_test)
