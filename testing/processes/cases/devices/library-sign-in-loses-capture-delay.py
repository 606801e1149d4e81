"""With the C library, the first burst after a pooled sign-in must be heard whole.

The host declares 60 ms of input latency. `--control` uses personal credentials.
"""

import time

from device_cluster import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster({"north": 2})
    missed_counts = []
    for index in range(3):
        talker_name, listener_name, badge = f"Talker {index}", f"Listener {index}", f"111{index}"
        cluster.create_routes(
            dict.fromkeys([talker_name, listener_name], "north"),
            {f"Yard {index}": ([talker_name, listener_name], {})},
        )
        cluster.run_ctl("user", "update", talker_name, "--badge", badge)
        talker = cluster.add_headset(
            talker_name if is_control else f"Rack {index}",
            "north",
            "ptt",
            is_started=False,
            is_pooled=not is_control,
        )
        talker.library_settings = {"input_latency_us": 60_000}
        talker.start_process()
        listener = cluster.add_headset(listener_name, "north")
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
