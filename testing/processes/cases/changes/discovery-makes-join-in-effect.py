"""Dora, a dispatcher of north, works at south, whose relay is cut off from the other nodes. Her
join cannot reach her, so `--wait` must exit with 5.

--control makes her no dispatcher, so that her headset opens no discovery sessions."""

import time

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster(("north",), {"north": 2, "south": 1})
    cluster.add_crew("Desk", "north", "Dora")
    cluster.api.apply_change(
        {"op": "update_user", "user": "Dora", "dispatcher": not is_control},
        {"op": "add_channel", "name": "Lift"},
    )
    [dispatcher] = cluster.start_recorded_headsets("south", "Dora")
    time.sleep(2)
    cluster.cut_network("wan", cluster.relays[2:], cluster.relays[:2] + cluster.controls)
    # The discoveries must outlast the session timeout of 15 s.
    time.sleep(25)
    result = cluster.try_ctl("join", "Dora", "Lift", "--wait")
    print(result.returncode, result.stdout, result.stderr)
    assert result.returncode in (0, 5), result
    time.sleep(10)
    status = dispatcher.get_status()
    channels = [channel["name"] for channel in status["channels"]]
    if result.returncode == 0 and "Lift" not in channels:
        return f"`--wait` exited with 0, but Dora on {status['primary']} has only {channels}"


run_scenario(run_test)
