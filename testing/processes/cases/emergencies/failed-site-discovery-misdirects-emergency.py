"""A visitor's emergency does not sound at her current site after a short outage of its relays.

Anna's home is north, and she starts her headset at south, with no --site.
--control starts her after the outage.
"""

import time

from testbed import run_scenario
from testbed.emergencies import check_visitor_emergency, prepare_visitor


def run_test(cluster, is_control):
    dispatcher, visitor = prepare_visitor(cluster)
    relays = [relay for relay in cluster.relays if relay.site == "south"]
    [relay.kill_process() for relay in relays]
    if not is_control:
        visitor.start_process(waits_until_ready=False).require_event("view_applied")
    time.sleep(15)
    [relay.start_process() for relay in relays]
    cluster.wait_for_readiness()
    if is_control:
        visitor.start_process(waits_until_ready=False).require_event("view_applied")
    time.sleep(45)
    return check_visitor_emergency(dispatcher, visitor)


run_scenario(run_test)
