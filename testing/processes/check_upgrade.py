#!/usr/bin/env python3
"""Usage: check_upgrade.py PREVIOUS_PROGRAM [--keep]

Upgrades a cluster of the previous release by the steps in CHANGELOG.md, while headsets of both
releases talk. After each node, it checks mutes, a large channel, lifts, emergencies and a scheduled
roster. QUAYVOX names the new program. The exit status is that of run_case.py.
"""

import contextlib
import json
import os
import signal
import sys
import time
from pathlib import Path

from testbed import RECORDERS, format_time, run_scenario, wait_until
from testbed.roll_call import check_states

IDLE_USERS = [f"idle-{index}" for index in range(32)]
PREVIOUS_HEADSETS = ["Anna", "Carl", "Dora", "Eve", "Ida"]
OPEN_MICROPHONES = ["Anna", "Carl", "Dina", "Hugo"]
# Each has a talker and a listener, of different releases.
LIFTS = {"Lift 1": ["Anna", "Ben"], "Lift 2": ["Hugo", "Ida"]}
TALKERS, LISTENERS = ["Carl", "Dina"], ["Eve", "Finn", "Gus"]
ALARM_TIMEOUT_S = 2
MAX_GAP_S = 1


def build_operations(kind, users, **fields):
    return [{"op": kind, "user": user, **fields} for user in users]


class Upgrade:
    def __init__(self, cluster, previous_program):
        self.cluster, self.new_program = cluster, cluster.binary
        self.failures, self.stage, self.roster_count = [], "start", 0
        self.upgraded_names = set()
        cluster.binary = previous_program
        cluster.start_cluster(
            ("north", "north", "south"), {"north": 2, "south": 2}, 2, channels=["Yard"]
        )
        members = [*TALKERS, *LISTENERS]
        names = [*members, *(name for crew in LIFTS.values() for name in crew), "Dora"]
        sites = dict.fromkeys([*names, *IDLE_USERS], "north") | {"Gus": "south"}
        channels = {name: (crew, {"safety_critical": True}) for name, crew in LIFTS.items()}
        channels["All"] = ([*members, *IDLE_USERS], {"recorded": True})
        cluster.create_routes(sites, channels)
        cluster.run_ctl("user", "update", "Dora", "--dispatcher=true")
        self.headsets = {
            name: cluster.create_headset(
                name,
                "open" if name in OPEN_MICROPHONES else "ptt",
                site=sites[name],
                is_recorded=True,
            )
            for name in names
        }
        for name, headset in self.headsets.items():
            with contextlib.nullcontext() if name in PREVIOUS_HEADSETS else self.use_new_program():
                headset.start_process()
        self.wait_for_quiet_lifts()

    @contextlib.contextmanager
    def use_new_program(self):
        program, self.cluster.binary = self.cluster.binary, self.new_program
        yield
        self.cluster.binary = program

    def record_failure(self, text):
        self.failures.append(f"{self.stage}: {text}")
        self.cluster.print_step(f"FAILED: {text}")

    def list_lift_headsets(self):
        return [self.headsets[name] for crew in LIFTS.values() for name in crew]

    def wait_for_quiet_lifts(self):
        def collect_alarms():
            alarms = {item.name: item.get_status()["alarms"] for item in self.list_lift_headsets()}
            return {name: cues for name, cues in alarms.items() if cues}

        if not wait_until(lambda: not collect_alarms(), 15):
            self.record_failure(f"the alarms {collect_alarms()} do not end")
        time.sleep(1)
        self.quiet_since = time.time()

    def check_lifts(self):
        """Expects speech and no alarm since the last cut, and then cuts one member of each lift."""
        for headset in self.list_lift_headsets():
            if cues := headset.list_cues(self.quiet_since):
                self.record_failure(f"{headset.name} got the false cues {cues}")
        crews = [[self.headsets[name] for name in crew] for crew in LIFTS.values()]
        for talker, listener in crews:
            if gaps := listener.find_gaps(talker, self.quiet_since, time.time(), MAX_GAP_S):
                self.record_failure(f"{listener.name} had the gaps {gaps}")
        for crew in crews:
            crew[self.roster_count % 2].set_link(False)
        cut_at = time.time()
        time.sleep(ALARM_TIMEOUT_S)
        for headset in self.list_lift_headsets():
            if not headset.get_status()["alarms"]:
                self.record_failure(
                    f"{headset.name} has no alarm; cues: {headset.list_cues(cut_at)}"
                )
        for crew in crews:
            crew[self.roster_count % 2].set_link(True)
        self.wait_for_quiet_lifts()

    def check_change(self, operations, expected_talkers):
        batch = json.dumps({"operations": operations})
        result = self.cluster.try_ctl("apply", "-", "--wait", standard_input=batch)
        if result.returncode:
            self.record_failure(f"{operations[0]} exited with {result.returncode}")
        # The output pipe's reader lags by up to this time.
        time.sleep(0.15)
        start = time.time()
        time.sleep(0.7)
        for listener in LISTENERS:
            for talker in TALKERS:
                audible_s = self.headsets[listener].measure_audible_s(
                    self.headsets[talker], start, time.time()
                )
                if audible_s < 0.3 if talker in expected_talkers else audible_s > 0:
                    self.record_failure(
                        f"{listener} played {talker} for {audible_s} s after {operations[0]}"
                    )

    def check_large_channel(self):
        """The changes reach over 16 users, and take the channel across 32 speakers."""
        leavers, muted = IDLE_USERS[:10], ["Dina", *IDLE_USERS[:20]]
        self.check_change(build_operations("mute", ["Carl"]), ["Dina"])
        self.check_change(
            build_operations("unmute", ["Carl"]) + build_operations("mute", muted), ["Carl"]
        )
        self.check_change(build_operations("leave", leavers, channel="All"), ["Carl"])
        self.check_change(
            build_operations("unmute", muted) + build_operations("join", leavers, channel="All"),
            TALKERS,
        )

    def check_emergencies(self):
        """Two are open together. The dispatcher hears the second once the first is silent."""
        dispatcher, senders = (
            self.headsets["Dora"],
            [self.headsets[name] for name in ("Eve", "Finn")],
        )
        for sender in senders:
            sender.run_command("emergency")
            time.sleep(0.5)
        for sender in senders:
            start = time.time()
            time.sleep(1.5)
            sender.run_command("mode off")
            sender.run_command("mode ptt")
            if sender.name not in dispatcher.get_status()["emergencies"]:
                self.record_failure(f"the dispatcher lacks the emergency of {sender.name}")
            if dispatcher.measure_audible_s(sender, start, time.time()) < 0.5:
                self.record_failure(f"the dispatcher did not hear {sender.name}")
        for alert in self.cluster.get_json("alert", "list"):
            if not alert.get("acknowledged_by"):
                self.cluster.get_json("alert", "acknowledge", alert["id"])
        headsets = self.headsets.values()
        if not wait_until(
            lambda: not any(item.get_status()["emergencies"] for item in headsets), 5
        ):
            self.record_failure("an acknowledged emergency stays open")

    def check_evacuation(self):
        """A headset of 0.2.1 keeps working, and the roll call shows that it is not reached."""
        current = [name for name in self.headsets if name not in [*PREVIOUS_HEADSETS, "Gus"]]
        self.cluster.run_ctl("evacuation", "start", "north")
        expected = dict.fromkeys(PREVIOUS_HEADSETS, "not_reached") | dict.fromkeys(
            current, "played"
        )
        if failure := check_states(self.cluster, "north", expected, "with headsets of 0.2.1"):
            self.record_failure(failure)
        start = time.time()
        listener, talker = self.headsets["Eve"], self.headsets["Dina"]
        if not wait_until(lambda: listener.measure_audible_s(talker, start, time.time()) > 0.5, 10):
            self.record_failure("a headset of 0.2.1 plays no speech during an evacuation")
        self.cluster.run_ctl("evacuation", "end", "north")
        for name in current:
            self.headsets[name].require_event("evacuation_ended")

    def schedule_roster(self):
        """It becomes due during the next node's upgrade."""
        self.roster_count += 1
        roster = f"Name,Site,Channel\nWorker {self.roster_count},north,Yard\n"
        (self.cluster.directory / "roster.csv").write_text(roster)
        due_at = format_time(time.time() + 1)
        self.cluster.run_ctl("roster", "apply", "roster.csv", "--create-users", "--at", due_at)

    def check_features(self):
        self.check_large_channel()
        self.check_emergencies()
        self.check_lifts()
        self.schedule_roster()

    def upgrade_node(self, name):
        self.stage = f"after the upgrade of {name}"
        self.cluster.print_step(f"upgrade {name}")
        self.cluster.stop_node(name, signal.SIGTERM)
        with self.use_new_program():
            self.cluster.start_node(name)
        if not self.cluster.wait_for_health():
            self.record_failure("a node is not healthy")
        self.upgraded_names.add(name)

        def list_versioned_names():
            nodes = self.cluster.get_json("status", node=self.cluster.controls[0].name)["nodes"]
            return {node["name"] for node in nodes if node["software_version"]}

        with self.use_new_program():
            if not wait_until(lambda: list_versioned_names() == self.upgraded_names, 10):
                self.record_failure(f"only {list_versioned_names()} show a software version")

    def check_logs(self):
        def list_states():
            return [schedule["state"] for schedule in self.cluster.get_json("schedule", "list")]

        if not wait_until(lambda: list_states() == ["applied"] * self.roster_count, 10):
            self.record_failure(f"the schedules have the states {list_states()}")
        for options in ([], ["--administration"]):
            logs = [
                self.cluster.get_json("audit", "--limit", "1000", *options, node=node.name)
                for node in self.cluster.controls
            ]
            if any(log != logs[0] for log in logs):
                self.record_failure(f"the control nodes differ in `audit {options}`")


def run_upgrade(cluster, _is_control):
    upgrade = Upgrade(cluster, os.path.abspath(sys.argv[1]))
    upgrade.check_features()
    for node in cluster.controls:
        upgrade.upgrade_node(node.name)
        upgrade.check_features()
    cluster.binary = upgrade.new_program
    for name in RECORDERS:
        upgrade.upgrade_node(name)
    for name in ("north-1", "south-1", "north-2", "south-2"):
        upgrade.upgrade_node(name)
        upgrade.check_features()
    upgrade.check_evacuation()
    upgrade.stage = "after the upgrade of the headsets"
    for name in PREVIOUS_HEADSETS:
        upgrade.headsets[name].stop_process()
        upgrade.headsets[name].start_process()
    upgrade.wait_for_quiet_lifts()
    upgrade.check_features()
    upgrade.check_logs()
    return "; ".join(upgrade.failures)


if len(sys.argv) < 2 or not Path(sys.argv[1]).is_file():
    print(__doc__, file=sys.stderr)
    sys.exit(2)
os.environ.setdefault("QUAYVOX", str(Path(__file__).resolve().parents[2] / "target/debug/quayvox"))
os.environ["OPENBLAS_NUM_THREADS"] = "1"
run_scenario(run_upgrade)
