"""Dora, a dispatcher of north, and Ben work in a lift at south, whose relay is cut off from the
other nodes. Ben's mute must need confirmation.

--control makes her no dispatcher, so that her headset opens no discovery sessions."""

import time

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster(("north",), {"north": 2, "south": 1})
    cluster.add_crew("Lift", "north", "Dora", "Ben")
    cluster.api.apply_change(
        {"op": "update_user", "user": "Dora", "dispatcher": not is_control},
        {"op": "update_channel", "channel": "Lift", "safety_critical": True},
    )
    cluster.start_recorded_headsets("south", "Dora", "Ben")
    time.sleep(2)
    cluster.cut_network("wan", cluster.relays[2:], cluster.relays[:2] + cluster.controls)
    # The discoveries must outlast the session timeout of 15 s.
    time.sleep(25)
    # She counts as online while a discovery session is open, so one attempt is not enough.
    for index in range(5):
        request = {"key": f"mute-{index}", "operations": [{"op": "mute", "user": "Ben"}]}
        status, reply = cluster.api.send_request(cluster.controls[0], "/v1/changes", request)
        if status == 200:
            return "Ben was muted with no confirmation, although he and Dora are in the lift"
        assert status == 428, (status, reply)
        time.sleep(1)


run_scenario(run_test)
