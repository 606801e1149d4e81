#!/usr/bin/env python3
"""Records real clients that use all features together while nodes fail, and checks the record.

Each fault runs once, during an evacuation and an emergency. Meanwhile other clients sync people,
apply and undo rosters, restore backups, and manage accounts. QUAYVOX names the program. The exit
status is that of run_case.py.
"""

import argparse
import dataclasses
import json
import os
import re
import threading
import time
from pathlib import Path
from random import Random

os.environ["OPENBLAS_NUM_THREADS"] = "1"

from feature_check.administration import RecordClient, RouteClient
from feature_check.checks import collect_gaps, is_expected_problem, report_results
from feature_check.port import Port
from feature_check.rounds import Rounds

from testbed import run_scenario, wait_until


def record_failure(history, function, *arguments):
    try:
        function(*arguments)
    except (AssertionError, RuntimeError) as error:
        history.failures.append(f"at {time.time() - history.start:.1f} s: {error}")


def run_rounds(port, random):
    rounds = Rounds(port, random)
    rounds.save_disks("start")
    rounds.save_disks("previous")
    faults = [item for item in rounds.build_faults().items() if re.search(options.only, item[0])]
    for name, create_fault in random.sample(faults, len(faults)):
        rounds.run_round(name, create_fault)


def record_final_state(port):
    history = port.history

    def has_no_problem():
        history.problems = port.retry_ctl("status")["problems"]
        return all(map(is_expected_problem, history.problems))

    wait_until(has_no_problem, 20, 1)
    history.alerts = port.retry_ctl("alert", "list", "--since=2000-01-01T00:00:00Z")
    history.administration_records = port.retry_ctl("audit", "--administration", "--limit=10000")
    for item in port.retry_ctl("evacuation", "list"):
        arguments = ["evacuation", "status", "north", "--id", item["id"]]
        history.roll_calls.append(port.retry_ctl(*arguments))
    for client in [*port.cluster.nodes.values(), *port.headsets.values()]:
        if (status := client.process.poll()) is not None:
            history.failures.append(f"{client.name} exited with status {status}")


def run_check(cluster, _is_control):
    port = Port(cluster)
    route_client = RouteClient(port, Random(f"{options.seed}/routes"))
    record_client = RecordClient(port, Random(f"{options.seed}/records"))
    port.start_clients()
    history = port.history
    history.start, cluster.started_at = time.time(), time.monotonic()
    tasks = [route_client.repeat_steps, record_client.repeat_steps]
    tasks += [port.keep_caller_talking, port.record_scheduler_stalls]
    threads = [
        threading.Thread(target=record_failure, args=[history, task], daemon=True) for task in tasks
    ]
    for thread in threads:
        thread.start()
    record_failure(history, run_rounds, port, Random(f"{options.seed}/faults"))
    history.end = time.time()
    port.is_stopping.set()
    for thread in threads:
        thread.join()
    record_failure(history, record_final_state, port)
    port.record_outputs()
    (cluster.directory / "history.json").write_text(json.dumps(dataclasses.asdict(history)))
    gap_s = max((gap.end - gap.start for gap in collect_gaps(history)), default=0)
    stall_s = sum(stall.end - stall.start for stall in history.scheduler_stalls)
    print(f"{len(history.faults)} faults, {len(history.route_listings)} route steps,", end=" ")
    print(f"{len(history.record_listings)} record steps, {len(history.webhook_events)} webhooks,")
    print(f"longest gap {gap_s:.2f} s, stalls {stall_s:.2f} s")
    return ", ".join(report_results(history))


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--only", default="", help="run the faults whose name matches this pattern")
parser.add_argument("--keep", action="store_true", help="keep the logs and history.json")
options = parser.parse_args()
os.environ.setdefault("QUAYVOX", str(Path(__file__).resolve().parents[2] / "target/debug/quayvox"))
run_scenario(run_check)
