"""recorder-1, at the north, is down. recorder-3 gets a new disk, and must copy from recorder-2, its
healthy partner at the south. --control leaves recorder-1 running."""

from testbed import run_scenario
from testbed.backfill import check_backfill_at_south, record_burst_at_south


def run_case(cluster, is_control):
    pressed_at = record_burst_at_south(cluster)
    if not is_control:
        cluster.stop_node("recorder-1")
    return check_backfill_at_south(cluster, pressed_at, 35)


run_scenario(run_case)
