"""A headset stays on its site's last relay while that reaches no node, so its emergency reaches no
dispatcher, although the headset reaches another site's relays.

--control kills that relay instead.
"""

import time

from testbed import run_scenario, wait_until
from testbed.emergencies import start_behind_isolated_relay


def run_test(cluster, is_control):
    dispatcher, sender = start_behind_isolated_relay(cluster, kills_relay=is_control)
    start = time.time()
    assert sender.run_command("emergency")["event"] == "done"
    has_sounded = wait_until(lambda: dispatcher.find_events("emergency", user="Anna"), 20)
    cues = {event["cue"] for event in sender.find_events("cue", start - 5)}
    summary = (
        f"primary {sender.get_status()['primary']}, sender's cues {sorted(cues)},"
        f" {len(cluster.api.get_reply('/v1/alerts'))} alerts in the API"
    )
    print(summary)
    return None if has_sounded else f"no dispatcher had the emergency within 20 s; {summary}"


run_scenario(run_test)
