"""North and south have two recorders each, and east has none. Each of north's recorders gets a
new disk in turn, with no problem in the status in between. North's older speech must remain.

--control omits east."""

import sys
import time

from testbed import ONE_SITE, RECORDERS, find_tone_intervals, run_scenario, wait_until


def replace_disks(cluster, is_control):
    cluster.start_sites({**ONE_SITE, "south": south_names, **third_site})
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Anna", "Crane 4")
    anna = cluster.start_headset("Anna", frequency_hz=700)
    time.sleep(3)
    pressed_at = anna.talk(2)
    time.sleep(4)
    for name in RECORDERS:
        cluster.replace_disk(name)
        time.sleep(15)
        assert wait_until(lambda: not cluster.get_product_problem_kinds()), (
            cluster.get_problem_kinds()
        )
        print(name, (cluster.nodes[name].data_directory / "backfill.json").read_text())
    report, path = cluster.export_recording("Crane 4", pressed_at - 1, pressed_at + 3)
    return not find_tone_intervals(path, 700) and f"the speech is lost: {report['warnings']}"


south_names = ["relay-3", "relay-4", "recorder-3", "recorder-4"]
third_site = {} if "--control" in sys.argv else {"east": ["relay-5", "relay-6"]}
run_scenario(replace_disks)
