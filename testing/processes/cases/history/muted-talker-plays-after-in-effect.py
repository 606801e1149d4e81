"""With the relays restarted as the headsets lose Wi-Fi. --case relays|controls|restore;
--control omits that step."""

import time

from cluster_fixture import Headset, run_scenario
from core_fixture import add_crew, get_case, require_ctl


def run_test(cluster, is_control):
    cluster.start_cluster()
    case = None if is_control else get_case("relays")
    add_crew(cluster, "Gang", "north", "Anna", "Ben")
    cluster.apply_change({"op": "mute", "user": "Anna"})
    require_ctl(cluster, "backup", "--output", "backup")
    cluster.apply_change({"op": "unmute", "user": "Anna"})
    anna, ben = (
        Headset(cluster, "Anna", "north", 0, ["--talk=open"]).start_process(),
        Headset(cluster, "Ben", "north", 1).start_process(),
    )
    ben.require_event("talker_started")
    time.sleep(2)
    first = cluster.relays[0]
    first.save_disk("old")
    cluster.cut_network("wifi", [anna, ben])
    if case == "relays":
        [(node.kill_process(), node.start_process()) for node in cluster.relays]
    time.sleep(15 if case == "controls" else 6)
    if case == "controls":
        [
            (node.kill_process(), node.start_process(), cluster.wait_for_health())
            for node in cluster.controls
        ]
        time.sleep(4)
    result = cluster.run_ctl(
        *(["restore", "backup", "--confirm"] if case == "restore" else ["mute", "Anna"]), "--wait"
    )
    print(result.returncode, result.stdout, result.stderr)
    if result.returncode == 5 and "Anna" in result.stdout + result.stderr:
        return None
    assert result.returncode == 0, result
    effect_time = time.time()
    [node.kill_process() for node in cluster.nodes.values()]
    first.start_process("old")
    cluster.heal_network("wifi")
    time.sleep(15)
    audible_s = ben.measure_audible_s(anna, effect_time, time.time())
    return audible_s > 0.2 and f"Ben played {audible_s} s of Anna after `--wait` exited with 0"


run_scenario(run_test)
