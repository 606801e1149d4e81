"""With the relays restarted as the headsets lose Wi-Fi. --case relays|controls|restore;
--control omits that step."""

import time

from testbed import get_case, run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster()
    case = None if is_control else get_case("relays")
    cluster.add_crew("Gang", "north", "Anna", "Ben")
    cluster.api.apply_change({"op": "mute", "user": "Anna"})
    cluster.run_ctl("backup", "--output", "backup")
    cluster.api.apply_change({"op": "unmute", "user": "Anna"})
    anna, ben = (
        cluster.start_headset("Anna", "open", site="north", is_recorded=True),
        cluster.start_headset("Ben", site="north", is_recorded=True),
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
            (node.kill_process(), node.start_process(), cluster.wait_for_readiness())
            for node in cluster.controls
        ]
        time.sleep(4)
    result = cluster.try_ctl(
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
