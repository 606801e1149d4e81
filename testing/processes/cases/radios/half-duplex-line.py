"""A radio line carries speech both ways, one way at a time: with a lead, a busy cue and a transmit
timeout. With `--case multicast`, both directions share one multicast group."""

import time
from types import SimpleNamespace

from testbed import CONTROLS, RELAYS, get_case, require, run_scenario, wait_until
from testbed.radio import Radio, get_line, wait_for_bridge

LEAD_S = 0.5
BUSY_CUE = SimpleNamespace(frequency_hz=450)


def run_test(cluster, _):
    cluster.start_sites({"north": [*CONTROLS, *RELAYS, "bridge-1"]})
    cluster.add_crew("Gate", "north", "Anna")
    anna = cluster.start_headset("Anna", is_recorded=True, frequency_hz=800)
    radio = Radio(group="239.1.2.3" if get_case("unicast") == "multicast" else None)
    radio.add_line(cluster, "VHF", "Gate", "--lead-ms", "500", "--transmit-timeout-s", "4")
    wait_for_bridge(cluster, "VHF")

    start, radio.is_receiving = time.time(), True
    anna.require_event("talker_started", talker="VHF")
    if not wait_until(lambda: anna.measure_audible_s(radio, start, time.time()) > 0.5, 15):
        return "Anna does not hear the radio"
    if anna.measure_audible_s(BUSY_CUE, start + 0.2, time.time()) > 0.06:
        return "the busy cue sounds while nobody talks"
    cluster.run_ctl("mute", "VHF", "--wait")
    unmuted_at = time.time()
    cluster.run_ctl("unmute", "VHF")
    if not anna.wait_for_event("talker_started", unmuted_at, talker="VHF"):
        return "a reception does not resume after an unmute"
    pressed_at = anna.talk(1)
    if not wait_until(lambda: anna.measure_audible_s(BUSY_CUE, pressed_at, time.time()) > 0.1, 5):
        return "Anna gets no busy cue while the radio receives"
    time.sleep(0.5)
    radio.is_receiving = False
    if radio.packets:
        return "the line transmits while the radio receives"
    require(lambda: not anna.get_status()["channels"][0]["talkers"], "the end of the reception")

    start = time.time()
    anna.talk(1.5)
    require(lambda: radio.packets and time.time() - radio.packets[-1].time > 0.5, "the unkeying")
    speech = radio.list_packets(start, anna)
    lead_count = sum(packet.time < speech[0].time for packet in radio.packets) if speech else 0
    print(f"{lead_count} packets of lead, {len(speech)} of speech, {len(radio.packets)} in all")
    if lead_count * 0.02 < LEAD_S or len(speech) * 0.02 < 1.2:
        return "the transmission lacks its lead, or part of the speech"
    if anna.find_events("talker_started", start):
        return "the line's own transmission returns to the channel"

    start = time.time()
    anna.run_command("press")
    problem = require(lambda: get_line(cluster, "VHF")["problem"], "the transmit timeout")
    time.sleep(1)
    packet_count = len(radio.list_packets(start))
    if "transmit timeout" not in problem or not 150 <= packet_count <= 200:
        return f"a timeout of 4 s gives {packet_count} packets, and the problem {problem!r}"
    anna.run_command("release")
    wait_for_bridge(cluster, "VHF")
    start = time.time()
    anna.talk(1)
    if not wait_until(lambda: radio.list_packets(start, anna), 5):
        return "the line does not transmit again after its timeout"


run_scenario(run_test)
