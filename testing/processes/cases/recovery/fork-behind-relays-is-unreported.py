"""The control nodes resume from memory snapshots that lack 20 changes, and take one request before
the relays report. Once the relays report, the status must show `data_lost`, and a mute must apply.

--control loses one change instead of 20, so that the relays are not ahead."""

import shutil
import time

from testbed import run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.start_cluster()
    cluster.add_crew("Gang", "north", "Anna", "Bo")
    anna, bo = cluster.start_recorded_headsets("north", "Anna", "Bo")
    time.sleep(1)
    copies = [
        (path, node.directory / f"saved-{tag}")
        for node in cluster.controls
        for tag, path in (("data", node.directory / "data"), ("runtime", node.runtime_directory))
    ]
    [node.kill_process() for node in cluster.controls]
    [shutil.copytree(path, copy) for path, copy in copies]
    [node.start_process() for node in cluster.controls]
    for index in range(1 if is_control else 20):
        cluster.api.apply_change({"op": "add_channel", "name": f"Lost {index}"})
    time.sleep(2)
    [node.kill_process() for node in cluster.controls]
    for path, copy in copies:
        shutil.rmtree(path)
        shutil.copytree(copy, path)
    cluster.cut_network("relays", cluster.controls, cluster.relays)
    [node.start_process() for node in cluster.controls]
    cluster.api.apply_change({"op": "add_channel", "name": "Fork"})
    cluster.heal_network("relays")

    def get_problem_kinds():
        return {problem["kind"] for problem in cluster.api.get_reply("/v1/status")["problems"]}

    time.sleep(8)
    start = time.time()
    request = {"key": "mute", "operations": [{"op": "mute", "user": "Anna"}], "confirmed": True}
    print(cluster.api.get_reply("/v1/changes", request, timeout_s=60))
    wait_s = time.time() - start
    is_reported = wait_until(lambda: "data_lost" in get_problem_kinds(), 20, 1)
    start = time.time()
    anna.run_command("press")
    time.sleep(3)
    audible_s = bo.measure_audible_s(anna, start, time.time())
    print(cluster.try_ctl("status").stdout, f"wait_s={wait_s:.1f} audible_s={audible_s}")
    return (not is_reported or audible_s > 0) and (
        f"the problems are {sorted(get_problem_kinds())}; the mute took {wait_s:.0f} s, and Bo"
        f" still hears Anna for {audible_s} of 3 s"
    )


run_scenario(run_test)
