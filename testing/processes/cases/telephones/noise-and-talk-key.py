"""A caller's background noise does not hold the channel open. On a line with a talk key, a caller
is heard only from `*` until `#`."""

import time

import numpy as np

from testbed import run_scenario, wait_until
from testbed.audio import SAMPLE_RATE
from testbed.telephone import (
    Softphone,
    add_line,
    has_speech,
    list_talkers,
    read_speech,
    start_telephone_cluster,
    wait_for_lines,
)

NOISE_DURATION_S = 14


def is_silent_for(headset, duration_s):
    since = time.time()
    has_talker = wait_until(lambda: list_talkers(headset), duration_s, 0.2)
    return not has_talker and not headset.find_events("talker_started", since)


def run_test(cluster, _is_control):
    start_telephone_cluster(cluster, 'peers = [{ address = "127.3.1.0/24" }]', ["Gate"])
    add_line(cluster, "700", "--channel", "Gate")
    add_line(cluster, "701", "--channel", "Gate", "--talk-key")
    anna = cluster.create_personal_headset("Anna", ["Gate"], talk_mode="off", is_recorded=True)
    anna.start_process()
    wait_for_lines(cluster)

    # Low-pass noise at -36 dBFS, in which the caller starts to speak after `NOISE_DURATION_S`.
    speech = np.concatenate([np.zeros(NOISE_DURATION_S * SAMPLE_RATE), read_speech(SAMPLE_RATE)])
    noise = np.convolve(np.random.default_rng(1).normal(size=len(speech)), np.ones(16), "same")
    phone = Softphone(cluster, "Yard", samples=speech + 500 * noise / noise.std())
    assert phone.dial_number("700") is None, "the call is not answered"
    time.sleep(1)
    if not wait_until(lambda: is_silent_for(anna, 4), NOISE_DURATION_S - 5):
        return f"noise holds the channel open: {anna.find_events('talker_started')}"
    if not wait_until(lambda: has_speech(anna), interval_s=0.3):
        return "speech in noise is not heard"
    phone.send_command("hangup")
    assert wait_until(lambda: is_silent_for(anna, 1)), "the caller is heard after the call"

    phone = Softphone(cluster, "Office")
    assert phone.dial_number("701") is None, "the call is not answered"
    if not is_silent_for(anna, 3):
        return "a caller is heard before the talk key"
    phone.send_command("sndcode", "*")
    if not wait_until(lambda: has_speech(anna), interval_s=0.3):
        return "a caller is not heard after the talk key"
    phone.send_command("sndcode", "#")
    if not wait_until(lambda: is_silent_for(anna, 3)):
        return "a caller is heard after the stop key"
    if "404" not in str(outcome := Softphone(cluster, "Lost").dial_number("799")):
        return f"a call to an unknown extension has the outcome {outcome}"


run_scenario(run_test)
