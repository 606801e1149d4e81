"""Every node reboots, and one relay stays down. Dispatchers must still see emergencies.
--control starts that relay too."""

import time

from testbed import run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.start_cluster()
    cluster.add_crew("Gang", "north", "Anna")
    (anna,) = cluster.start_recorded_headsets("north", "Anna")
    time.sleep(1)
    for node in cluster.nodes.values():
        node.kill_process()
    for node in cluster.controls + cluster.relays[0 if is_control else 1 :]:
        node.start_process("rebooted")
    anna.run_command("emergency")

    def is_listed():
        status, alerts = cluster.api.send_request(cluster.controls[0], "/v1/alerts")
        return status == 200 and len(alerts) == 1

    return not wait_until(is_listed, 40) and "the API does not list the emergency"


run_scenario(run_test)
