"""A visitor's emergency does not sound at her current site while her home site is cut off.

Anna's home is north, and she starts her headset at south, with no --site. --control keeps the line.
"""

import time

from testbed import run_scenario
from testbed.emergencies import check_visitor_emergency, prepare_visitor


def run_test(cluster, is_control):
    dispatcher, visitor = prepare_visitor(cluster)
    if not is_control:
        cluster.cut_network(
            "line", [node for node in cluster.nodes.values() if node.site == "north"]
        )
    visitor.start_process(waits_until_ready=False).require_event("view_applied")
    time.sleep(10)
    return check_visitor_emergency(dispatcher, visitor)


run_scenario(run_test)
