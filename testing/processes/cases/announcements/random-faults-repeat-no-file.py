"""Announcements and uploads of the evacuation message are sent, and retried with their keys, while
control nodes, relays and a headset are killed, paused and cut off. No announcement plays twice, one
that starts after the faults plays whole, and each headset ends up with the last message.

--case SEED draws other faults."""

import contextlib
import json
import time
from concurrent.futures import ThreadPoolExecutor
from random import Random
from types import SimpleNamespace

from testbed import get_case, require, run_scenario, wait_until
from testbed.audio import write_tone_file
from testbed.fault_injection import draw_faults, inject_fault

ROUND_COUNT, DURATION_S = 4, 2


def run_test(cluster, _is_control):
    def send_request(command):
        result = cluster.try_ctl("--json", *command)
        return json.loads(result.stdout) if result.returncode == 0 else None

    def write_file(name, frequency_hz):
        write_tone_file(cluster.directory / name, frequency_hz, DURATION_S)
        return SimpleNamespace(frequency_hz=frequency_hz)

    random = Random(int(get_case("1")))
    cluster.start_cluster(("north",) * 3, {"north": 2, "south": 2})
    cluster.create_routes({"Anna": "north", "Bo": "north"}, {"Yard": (["Anna", "Bo"], {})})
    anna, bo = cluster.start_recorded_headsets("north", "Anna", "Bo", talk_mode="off")
    start, tones, messages = time.time(), [], []
    for index in range(ROUND_COUNT + 1):
        tones.append(write_file("tone.wav", 2000 + 200 * index))
        messages.append(write_file("message.wav", 3100 + 200 * index))
        announce = ["announce", "Yard", "tone.wav", f"--name=File {index}", f"--key=file-{index}"]
        upload = ["evacuation", "message", "north", "message.wav", f"--key=message-{index}"]
        faults = draw_faults(random, cluster, "Bo") if index < ROUND_COUNT else []
        cluster.print_step(str(faults))
        with ThreadPoolExecutor() as pool, contextlib.ExitStack() as recovery:
            attempt = pool.submit(send_request, announce)
            if faults:
                pool.submit(send_request, upload)
                time.sleep(random.uniform(0, 1))
            for fault in faults:
                inject_fault(fault, cluster, {"Bo": bo}, recovery)
            time.sleep(random.uniform(0.5, 2))
        retry = require(lambda command=announce: send_request(command), "the announcement")
        if attempt.result() and not retry["repeated"]:
            return f"the retry of announcement {index} is not reported as repeated"
        if faults:
            require(lambda command=upload: send_request(command), "the upload")
        if not wait_until(lambda: "File" not in str(send_request(["user", "list"]) or "File"), 60):
            return f"the talker of announcement {index} remains"
        cluster.wait_for_readiness()
        require(lambda: anna.get_status()["is_link_up"], "the link of Anna")

    audible = [anna.measure_audible_s(tone, start, time.time()) for tone in tones]
    cluster.print_step(f"Anna heard {audible} s")
    if max(audible) > DURATION_S + 0.3 or audible[-1] < DURATION_S - 1:
        return f"files of {DURATION_S} s played for {audible} s"
    start = time.time()
    cluster.run_ctl("evacuation", "start", "north")
    for headset in (anna, bo):

        def has_message(headset=headset):
            return headset.measure_audible_s(messages[-2], start, time.time()) > 1

        if not wait_until(has_message, 60, 0.5):
            return f"{headset.name} does not play the last message"


run_scenario(run_test)
