"""After a reboot with one line cut, `ctl recover --confirm` starts a new lineage, and exits
with 1 ("nothing changed").

--control also stops the control node behind the cut line.
"""

import time

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster(("north", "south", "office"), {"north": 1, "south": 1})
    cluster.add_crew("Gang", "north", "Anna"), time.sleep(1)
    cluster.cut_network(
        "line",
        *(
            [node for node in cluster.nodes.values() if node.site == site]
            for site in ("north", "south")
        ),
    )
    [node.kill_process() for node in cluster.controls]
    [
        node.start_process("rebooted")
        for node in cluster.controls
        if not (is_control and node.site == "south")
    ]
    time.sleep(10)
    result = cluster.try_ctl("recover", "--confirm")
    lineage = cluster.api.get_reply(
        "/v1/changes", {"key": "probe", "operations": [{"op": "add_user", "name": "Ben"}]}
    )["lineage"]
    print("exit status", result.returncode, result.stderr.strip(), "\nlineage:", lineage)
    return (
        result.returncode == 1
        and lineage > 1
        and "the recovery applied, and ctl reported an unchanged cluster and an invalid token"
    )


run_scenario(run_test)
