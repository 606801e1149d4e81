"""Every control disk rolls back to before an evacuation that ended over a minute ago, and the
relays restart. Its roll call must return with the confirmation and the mark."""

import time

from testbed import run_scenario
from testbed.roll_call import check_states

# A relay archives a roll call 60 s after its end is logged.
ARCHIVE_DELAY_S = 64


def run_test(cluster, _):
    cluster.start_cluster()
    cluster.add_crew("Gang", "north", "Anna", "Bo", "Cai")
    anna, *_ = cluster.start_recorded_headsets("north", "Anna", "Bo", "Cai", talk_mode="off")
    for node in cluster.controls:
        node.save_disk("old")
    cluster.run_ctl("evacuation", "start", "north")
    anna.require_event("evacuation_started")
    anna.run_command("confirm-evacuation")
    cluster.run_ctl("evacuation", "mark-safe", "north", "Bo")
    expected = {"Anna": "confirmed", "Bo": "marked_safe", "Cai": "played"}
    assert not check_states(cluster, "north", expected, "at first")
    cluster.run_ctl("evacuation", "end", "north")
    time.sleep(ARCHIVE_DELAY_S)
    for node in cluster.nodes.values():
        node.kill_process()
    for node in cluster.nodes.values():
        node.start_process("old" if node.role == "control" else "intact")
    cluster.wait_for_changes("Yard")
    return check_states(cluster, "north", expected, "after the rollback")


run_scenario(run_test)
