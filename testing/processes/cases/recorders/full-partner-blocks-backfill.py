"""recorder-1's disk is full. recorder-3 gets a new disk, and must copy from its healthy partner
recorder-2. --control leaves recorder-1 enough space. --dead-relay instead kills one
relay of the north."""

import signal
import sys
import time

from testbed import run_scenario
from testbed.backfill import check_backfill_at_south, record_burst_at_south


def run_case(cluster, is_control):
    pressed_at = record_burst_at_south(cluster)
    if "--dead-relay" in sys.argv:
        cluster.stop_node("relay-1")
    else:
        cluster.stop_node("recorder-1", signal.SIGTERM)
        with open(cluster.directory / "port/recorder-1/node.toml", "a") as config:
            config.write(f"\n[recorder]\nmin_free_mb = {1 if is_control else 10**9}\n")
        cluster.start_node("recorder-1")
    time.sleep(6)
    return check_backfill_at_south(cluster, pressed_at, 660 if "--long" in sys.argv else 50)


run_scenario(run_case)
