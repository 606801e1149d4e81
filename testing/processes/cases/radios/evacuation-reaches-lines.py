"""A radio and a caller get their site's evacuation: its stored message, a dispatcher's live voice
and the all-clear. The radio waits for a reception, keeps its transmit timeout, and is heard between
the repetitions. A line of another site, and one with `--evacuations false`, stay silent."""

import time
from types import SimpleNamespace

from testbed import require, run_scenario, wait_until
from testbed.audio import write_tone_file
from testbed.radio import Radio, get_line, wait_for_bridge
from testbed.telephone import Softphone, add_line, start_telephone_cluster, wait_for_lines

MESSAGE, ALL_CLEAR = SimpleNamespace(frequency_hz=1600), SimpleNamespace(frequency_hz=700)


def run_test(cluster, _):
    start_telephone_cluster(cluster, 'peers = [{ address = "127.3.1.0/24" }]', ["Gate", "Desk"])
    cluster.run_ctl("site", "add", "south")
    cluster.run_ctl("channel", "add", "Quay", "--site", "south")
    write_tone_file(cluster.directory / "message.wav", MESSAGE.frequency_hz, 4)
    cluster.run_ctl("evacuation", "message", "north", "message.wav")
    tetra, marine, remote = (Radio(index) for index in range(3))
    tetra.add_line(cluster, "TETRA", "Gate", "--transmit-timeout-s", "4")
    marine.add_line(cluster, "Marine", "Gate", "--evacuations", "false")
    remote.add_line(cluster, "Remote", "Quay")
    add_line(cluster, "700", "--channel", "Desk")
    for name in ("TETRA", "Marine", "Remote"):
        wait_for_bridge(cluster, name)
    wait_for_lines(cluster)
    cluster.add_user("Dora", ["Gate"], options=["--dispatcher"])
    dora = cluster.start_headset("Dora", is_recorded=True, frequency_hz=3000)

    tetra.is_receiving = True
    dora.require_event("talker_started", talker="TETRA")
    cluster.run_ctl("evacuation", "start", "north")
    dora.require_event("evacuation_started")
    time.sleep(2)
    if tetra.packets:
        return "the evacuation interrupts a radio user"
    tetra.is_receiving = False
    if not wait_until(lambda: len(tetra.list_packets(0, MESSAGE)) > 180, 60, 0.5):
        return f"the radio got {len(tetra.list_packets(0, MESSAGE))} packets of the message"
    require(lambda: time.time() - tetra.packets[-1].time > 0.5, "the unkeying")
    if problem := get_line(cluster, "TETRA")["problem"]:
        return f"the evacuation gives the line the problem {problem!r}"
    start, tetra.is_receiving = time.time(), True
    if not dora.wait_for_event("talker_started", start, talker="TETRA"):
        return "a radio user cannot speak during the evacuation"
    tetra.is_receiving = False

    phone = Softphone(cluster, "Jan", samples=[0])
    assert phone.dial_number("700") is None, "the call is not answered"
    if not wait_until(lambda: phone.is_hearing(MESSAGE), 60):
        return "a new caller does not hear the message"
    rows = cluster.get_json("evacuation", "status", "north")["unconfirmed"]
    if [row["name"] for row in rows] != ["Dora"]:
        return f"the roll call has {rows}"

    dora.run_command("address-evacuation")
    start = time.time()
    dora.run_command("press")
    if not wait_until(lambda: tetra.list_packets(start, dora) and phone.is_hearing(dora)):
        return "the radio or the caller does not get the dispatcher's voice"
    dora.run_command("release")
    cluster.run_ctl("evacuation", "end", "north", "--confirm")
    start = time.time()
    if not wait_until(lambda: len(tetra.list_packets(start, ALL_CLEAR)) > 30, interval_s=0.5):
        return "the radio does not get the all-clear"
    if marine.packets or remote.packets:
        return f"other radios got {len(marine.packets)} and {len(remote.packets)} packets"


run_scenario(run_test)
