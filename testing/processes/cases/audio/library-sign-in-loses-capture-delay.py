"""With the C library, the first burst after a pooled sign-in must be heard whole.

The host declares 60 ms of input latency. `--control` uses personal credentials.
"""

import time

from testbed import run_scenario
from testbed.library_headset import LibraryHeadset


def run_test(cluster, is_control):
    cluster.start_cluster()
    missed_counts = []
    for index in range(3):
        talker_name, listener_name, badge = f"Talker {index}", f"Listener {index}", f"111{index}"
        cluster.create_routes(
            dict.fromkeys([talker_name, listener_name], "north"),
            {f"Yard {index}": ([talker_name, listener_name], {})},
        )
        cluster.run_ctl("user", "update", talker_name, "--badge", badge)
        name = talker_name if is_control else f"Rack {index}"
        if not is_control:
            cluster.run_ctl("device", "add", name, "--site", "north")
        talker = cluster.create_headset(name, headset_type=LibraryHeadset, input_latency_us=60_000)
        talker.start_process(waits_until_ready=False)
        listener = cluster.start_headset(listener_name, "off", is_recorded=True)
        time.sleep(3)
        if not is_control:
            talker.sign_in(badge)
        time.sleep(2)
        assert talker.run_command("press")["event"] == "done"
        time.sleep(0.6)
        talker.run_command("release")
        time.sleep(0.7)
        counters = listener.get_status()["counters"]
        assert counters["played_frame_count"], f"{listener_name} played no frame"
        missed_counts.append(counters["missed_frame_count"])
    print("Missed frames of each first burst:", missed_counts)
    if min(missed_counts) >= 2:
        return "the first burst after the sign-in loses frames"


run_scenario(run_test)
