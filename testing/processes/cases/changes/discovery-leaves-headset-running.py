"""Dora, a dispatcher of north, starts her headset at south while that site is cut off, and powers
it off in order. After the line's return, her mute must be in effect.

--control makes her no dispatcher, so that her headset opens no discovery sessions."""

import time

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster(("north",), {"north": 2, "south": 1})
    cluster.add_crew("Desk", "north", "Dora", "Ben")
    cluster.api.apply_change({"op": "update_user", "user": "Dora", "dispatcher": not is_control})
    dora = cluster.create_headset("Dora", site="south", is_recorded=True)
    time.sleep(2)
    cluster.cut_network("wan", cluster.relays[2:], cluster.relays[:2] + cluster.controls)
    dora.start_process().require_event("ready")
    # The cut must end the relay's connections, with their queued reports.
    time.sleep(70)
    dora.write_command("quit")
    dora.process.wait(10)
    time.sleep(2)
    cluster.heal_network("wan")
    result = cluster.try_ctl("mute", "Dora", "--wait", "--timeout-ms=40000")
    assert result.returncode in (0, 5), result
    if result.returncode == 5:
        return f"Dora powered off in order, but: {result.stderr.strip()}"


run_scenario(run_test)
