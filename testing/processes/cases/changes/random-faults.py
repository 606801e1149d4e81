"""Calls, patches, emergency voice, pooled devices, a guest, restores, renames, shift changes and
syncs of people, under random faults.

Everyone talks throughout. Each operation meets its own faults, and these checks follow:

- leak: no headset plays speech that the model forbids both before and after the operation, or,
  once the operation is in effect, after it.
- silence: each headset plays all speech that the model requires.
- state: each headset's `status`, and `ctl user list`, agree with the model.
- outcome: a valid command is not rejected, and a change takes effect.

Silence and state are also checked during the faults, if those leave a path. No check limits a
delay to less than TIMEOUT_S. `--control` omits the faults.
"""

import argparse
import contextlib
import copy
import itertools
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from testbed import hearing_model, run_scenario, wait_until
from testbed.fault_injection import draw_faults, inject_fault
from testbed.hearing_model import CALL, EMERGENCY, get_initial_name, list_permitted_speech

TIMEOUT_S = 60
BURST_DURATION_S = 0.4
MAX_FRAME_AGE_S = 0.3
EXIT_INVALID = 1


class Violation(Exception):
    pass


def run_command(headset, command):
    start_index = len(headset.events)
    headset.write_command(command)
    # Commands are answered in order, so all earlier replies precede this `status`.
    if command != "status":
        headset.write_command("status")
    replies = headset.wait_for_event("status", start_index=start_index, timeout_s=TIMEOUT_S)
    if not replies:
        raise Violation(f"outcome: {headset.name} did not answer {command!r}")
    return replies[0]


def summarize_status(status):
    """Returns `status` in the form of `Model.describe_headset`."""
    if status["is_signed_out"]:
        return None
    call = status["call"] or {}
    channels = [channel for channel in status["channels"] if not channel["emergency_of"]]
    selected = (channel["name"] for channel in status["channels"] if channel["is_selected"])
    return {
        "user": status["user"],
        "muted": status["muted"],
        "channels": sorted(
            name for channel in channels for name in [channel["name"], *channel["patched_with"]]
        ),
        "target": CALL if call.get("has_talk_button") else next(selected, None),
        "call": call.get("user"),
        "emergencies": [get_initial_name(name) for name in status["emergencies"]],
    }


def get_speech_kind(channel_name):
    return next((kind for kind in (CALL, EMERGENCY) if channel_name.startswith(kind)), "channel")


class Run:
    def __init__(self, cluster):
        self.cluster, self.model, self.headsets = cluster, hearing_model.Model(), {}
        for channel in hearing_model.CHANNELS:
            cluster.run_ctl("channel", "add", channel)
        for user, channel in self.model.routes.channels.items():
            if user == hearing_model.GUEST:
                cluster.run_ctl("guest", "add", user, "--channel", channel, "--expires", "30d")
                self.headsets[user] = cluster.create_headset(user, site="south")
                continue
            options = ["--number", str(self.model.routes.numbers[user])]
            if site := hearing_model.PERSONAL_SITES.get(user):
                options += ["--site", site] + ["--dispatcher"] * (user == hearing_model.DISPATCHER)
                self.headsets[user] = cluster.create_personal_headset(user, [channel], options)
            else:
                cluster.add_user(user, [channel], [*options, "--badge", user])
        for label in hearing_model.DEVICES:
            self.headsets[label] = cluster.create_pooled_headset(label)
        for headset in self.headsets.values():
            headset.start_process()
        self.checked_counts = dict.fromkeys(self.headsets, 0)
        self.permitted_speech = list_permitted_speech(self.model)
        self.save_backup()

    def save_backup(self):
        (self.cluster.directory / "port.backup").unlink(missing_ok=True)
        self.cluster.run_ctl("backup", "--output", "port.backup")

    def broadcast_command(self, command):
        for headset in self.headsets.values():
            if headset.process.poll() is None:
                headset.write_command(command)

    def collect_speech(self):
        """Returns the speech that has started since the last call, and checks it for leaks."""
        speech = set()
        for name, headset in self.headsets.items():
            events = headset.events[self.checked_counts[name] :]
            self.checked_counts[name] += len(events)
            for event in (event for event in events if event["event"] == "talker_started"):
                kind = get_speech_kind(event["channel"])
                if (name, get_initial_name(event["talker"]), kind) not in self.permitted_speech:
                    raise Violation(f"leak: {name} played {event}")
                speech.add((name, event["talker"], kind))
        return speech

    def collect_sender_speech(self):
        """Yields the emergency sender's speech. Its open microphone leaves no pause between bursts,
        so listeners report no `talker_started` when the channel changes."""
        users = {talker for _, talker, kind in self.permitted_speech if kind == EMERGENCY}
        senders = users - {hearing_model.DISPATCHER}
        for name, headset in self.headsets.items() if senders else ():
            for channel in run_command(headset, "status")["channels"]:
                for talker in channel["talkers"]:
                    if get_initial_name(talker["name"]) in senders:
                        yield name, talker["name"], get_speech_kind(channel["name"])

    def send_bursts(self):
        """Starts a new burst on each headset, and returns what was heard. Buttons stay down."""
        self.broadcast_command("release")
        time.sleep(0.15)
        self.broadcast_command("press")
        time.sleep(BURST_DURATION_S)
        return self.collect_speech()

    def wait_until_resolved(self, check_name, find_problem):
        """Calls `find_problem` until its result is empty."""
        deadline = time.monotonic() + TIMEOUT_S
        while problem := find_problem():
            if time.monotonic() > deadline:
                raise Violation(f"{check_name}: {problem} after {TIMEOUT_S} s")

    def check_silence(self):
        missing_speech = self.model.list_speech()

        def find_missing_speech():
            missing_speech.difference_update(self.send_bursts(), self.collect_sender_speech())
            return sorted(missing_speech)

        self.wait_until_resolved("silence", find_missing_speech)

    def check_headsets(self, repeat_commands):
        def find_differences():
            differences = []
            for name, headset in self.headsets.items():
                actual = summarize_status(run_command(headset, "status"))
                if actual != (expected := self.model.describe_headset(name)):
                    differences.append(f"expected {expected} on {name}, got {actual}")
                    repeat_commands(headset, actual, expected)
            if differences:
                self.send_bursts()
            return differences

        self.wait_until_resolved("state", find_differences)

    def check_users(self):
        def find_difference():
            actual = {
                user["name"]: (user["channels"], user["muted"], user["device"])
                for user in self.cluster.get_json("user", "list")
            }
            if actual != (expected := self.model.describe_users()):
                self.send_bursts()
                return f"expected the users {expected}, got {actual}"

        self.wait_until_resolved("state", find_difference)

    def wait_for_silence(self):
        """Ends all speech, except that of an open emergency's microphone."""
        self.broadcast_command("release")
        names = self.headsets.keys() - {self.model.find_headset(self.model.emergency_sender)}

        def find_talkers():
            time.sleep(MAX_FRAME_AGE_S)
            statuses = {name: run_command(self.headsets[name], "status") for name in names}
            return [f"{name} still talks" for name in names if statuses[name]["is_talking"]]

        # The second pass outlasts the frames in flight.
        self.wait_until_resolved("leak", lambda: find_talkers() or find_talkers())
        self.collect_speech()


class Step:
    """One operation, from `run.model` to `model`."""

    def __init__(self, run, key, operation, model, faults):
        self.run, self.key, self.operation = run, key, operation
        self.model, self.faults = model, faults
        self.headset = run.headsets.get(operation.headset)
        self.killed_names = [fault.targets[0] for fault in faults if fault.kind == "kill"]
        self.blocks_speech = any(fault.blocks_speech for fault in faults)
        needs_majority = not any("emergency" in argument for argument in operation.arguments)
        self.is_blocked = self.blocks_speech or (
            needs_majority and any(fault.blocks_changes for fault in faults)
        )

    def send_change(self, *options):
        """Returns the error of an attempt that can be repeated, or None on success."""
        arguments = [*self.operation.arguments, "--confirm", "--key", self.key, *options]
        result = self.run.cluster.try_ctl(*arguments, "--timeout-ms", "2000")
        error = f"ctl exited with {result.returncode}: {result.stdout}{result.stderr}"
        if result.returncode == EXIT_INVALID:
            raise Violation(f"outcome: {error}")
        return error if result.returncode else None

    def complete_change(self, *options):
        def find_error():
            if error := self.send_change(*options):
                self.run.send_bursts()
            return error

        self.run.wait_until_resolved("outcome", find_error)

    def send_command(self):
        """Returns once the headset has stored the command."""
        headset = self.headset
        run_command(headset, "status")
        self.start_index = len(headset.events)
        headset.write_command(" ".join(self.operation.arguments))
        wait_until(
            lambda: any(
                headset.find_events(kind, start_index=self.start_index)
                for kind in ("done", "error")
            ),
            TIMEOUT_S,
        )
        if not headset.find_events("done", start_index=self.start_index):
            errors = headset.find_events("error", start_index=self.start_index)
            raise Violation(f"outcome: got {errors}")

    def repeat_commands(self, headset, actual, expected):
        """Does what the manual leaves to the user. Every other command must last by itself."""
        verb, was_killed = self.operation.arguments[0], headset.name in self.killed_names
        if headset is self.headset and verb in ("call", "call-dispatch", "sign-in"):
            kinds = ["request_refused", "request_unconfirmed"] + ["ready"] * was_killed
            if any(headset.find_events(kind, start_index=self.start_index) for kind in kinds):
                self.send_command()
        elif not (actual and expected):
            return
        elif was_killed and (expected["target"] or "").startswith(EMERGENCY):
            run_command(headset, "answer-emergency")

    def check_result(self, *options):
        if not self.headset:
            self.complete_change(*options)
        self.run.check_headsets(self.repeat_commands)

    def execute(self, fault_delay_s, burst_count):
        """The faults start `fault_delay_s` after the operation, or before it if that is None."""
        run = self.run
        with contextlib.ExitStack() as recovery, ThreadPoolExecutor(1) as executor:
            # A stopped headset takes no command, so its fault always follows the operation.
            early_faults = [
                fault
                for fault in self.faults
                if fault_delay_s is None
                and (fault.kind == "cut" or self.operation.headset not in fault.targets)
            ]
            for fault in early_faults:
                inject_fault(fault, run.cluster, run.headsets, recovery)
            if early_faults and not self.blocks_speech:
                run.check_silence()
            run.permitted_speech = list_permitted_speech(run.model, self.model)
            run.model = self.model
            if not self.headset:
                attempt = executor.submit(self.send_change)
            else:
                self.send_command()
            time.sleep(fault_delay_s or 0)
            for fault in (fault for fault in self.faults if fault not in early_faults):
                inject_fault(fault, run.cluster, run.headsets, recovery)
            for _ in range(burst_count):
                run.send_bursts()
            if not self.headset:
                attempt.result()
            if not self.is_blocked:
                self.check_result()
                run.check_silence()
        self.check_result("--wait")
        run.check_users()
        run.wait_for_silence()
        run.permitted_speech = list_permitted_speech(self.model)
        run.check_silence()


def run_test(cluster, is_control):
    cluster.start_cluster(relay_counts={"north": 2, "south": 2}, channels=["Gang 1", "Gang 2"])
    # Separate generators give a seed the same operations with and without `--control`.
    workload = hearing_model.Workload(random.Random(arguments.seed))
    fault_random = random.Random(f"faults {arguments.seed}")
    os.environ["QUAYVOX_TIMEOUT_MS"] = str(TIMEOUT_S * 1000)
    run = Run(cluster)
    rounds = (workload.generate_round() for _ in range(arguments.round_count))
    for index, operation in enumerate(itertools.chain.from_iterable(rounds)):
        if operation.arguments == ["backup"]:
            run.save_backup()
            continue
        for name, text in operation.files.items():
            (cluster.directory / name).write_text(text)
        candidates = [*run.headsets, *[operation.headset] * 6 * bool(operation.headset)]
        faults = draw_faults(fault_random, cluster, fault_random.choice(candidates))
        faults = [] if is_control else faults
        fault_delay_s = fault_random.choice([None, None, None, 0, 0.02, 0.05])
        description = f"step {index}: {operation}, {faults}, fault_delay_s={fault_delay_s}"
        print(f"{time.monotonic() - cluster.started_at:6.2f} {description}", flush=True)
        step = Step(run, f"step-{index}", operation, copy.deepcopy(workload.model), faults)
        try:
            step.execute(fault_delay_s, burst_count=fault_random.choice([0, 1, 3, 7]))
        except Violation as violation:
            return f"{violation}; seed {arguments.seed}, {description}"


parser = argparse.ArgumentParser(
    description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--round-count", type=int, default=1, help="a round has about 25 operations")
parser.add_argument("--control", action="store_true")
parser.add_argument("--keep", action="store_true")
arguments = parser.parse_args()
run_scenario(run_test)
