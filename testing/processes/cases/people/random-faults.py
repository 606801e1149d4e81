"""Syncs, SCIM requests, imports of places, OpenID sign-ins and reports, under random faults of the
control nodes, the relays, a headset and the identity provider.

Each operation meets its own faults, and is repeated until it is acknowledged. The checks are:

- atomicity: each node shows the people and places of before or after the operation, and the latter
  once it is acknowledged. A sync is large enough to be prepared, and a mute runs beside it.
- leaver: a leaver's headset is revoked, and no other.
- session: no node refuses a session unless its person is disabled, and then each does.
- report: each running node has a history, whose talk time is at most the elapsed time.

`--control` omits the faults.
"""

import argparse
import contextlib
import dataclasses
import http.client
import json
import random
import signal
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from testbed import require, run_scenario, wait_until
from testbed.fault_injection import draw_faults, inject_fault

REPOSITORY = Path(__file__).resolve().parents[4]
sys.path += [str(REPOSITORY / "tools"), str(REPOSITORY / "crates/console/tests")]
from openid_testbed import configure_node, run_provider  # noqa: E402

TIMEOUT_S = 60
FAULT_DURATION_S = 1.5
PERSON_COUNT = 500
# Fewer names than people, so that a change renames namesakes too.
NAME_COUNT = 400
SITES = ["north", "south"]
# These numbers belong to the talker and the listener, whom no file changes.
WITNESSES = {"1": "Talker", "2": "Listener"}
ENTERPRISE = "urn:ietf:params:scim:schemas:extension:enterprise:2.0:User"
QUAYVOX = "urn:ietf:params:scim:schemas:extension:quayvox:2.0:User"
REDIRECT_URI = "https://console.invalid/"


class Violation(Exception):
    pass


@dataclasses.dataclass
class Model:
    # By number: (name, site, whether the person has a badge).
    people: dict
    # By BSSID: (name, site).
    places: dict


class ProviderRedirects(urllib.request.HTTPRedirectHandler):
    """Stops at the redirect to the console."""

    def redirect_request(self, *arguments):
        is_final = arguments[-1].startswith(REDIRECT_URI)
        return None if is_final else super().redirect_request(*arguments)


def is_revoked(headset):
    return any("revoked" in item["reason"] for item in headset.find_events("relay_unavailable"))


class Run:
    def __init__(self, cluster, provider, seed):
        self.cluster, self.provider, self.random = cluster, provider, random.Random(seed)
        self.model = Model({}, {})
        self.headsets, self.tokens, self.scim_paths = {}, {}, {}
        self.last_number, self.reachable_nodes = 100, cluster.controls
        for number, name in WITNESSES.items():
            cluster.add_user(name, ["Gang"], ["--number", number])
            self.model.people[number] = (name, "north", False)
            self.headsets[number] = cluster.start_headset(name)
        self.headsets["1"].run_command("press")

    def send_request(self, method, path, body=None, token=None, node=None):
        """Returns (status, body), with a status of 0 if no response arrives."""
        node = node or random.choice(self.reachable_nodes or self.cluster.controls)
        token = token or self.cluster.read_cluster_file()["token"]
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        payload = json.dumps(body) if isinstance(body, dict) else body
        with contextlib.closing(self.cluster.api.open_connection(node, 3)) as connection:
            try:
                connection.request(method, path, payload, headers)
                response = connection.getresponse()
                return response.status, json.loads(response.read() or "{}")
            except (OSError, http.client.HTTPException):
                return 0, {}

    def complete_request(self, method, path, body=None, repeated_status=None):
        """Repeats a request until it succeeds, or a repetition gets `repeated_status`."""
        deadline, attempt_count = time.monotonic() + TIMEOUT_S, 0
        while True:
            status, reply = self.send_request(method, path, body)
            if 200 <= status < 300 or (attempt_count and status == repeated_status):
                return reply
            if 400 <= status < 500 or time.monotonic() > deadline:
                raise Violation(f"outcome: {method} {path} answered {status} {reply}")
            attempt_count += 1
            time.sleep(0.1)

    def draw_person(self):
        return f"Name {self.random.randrange(NAME_COUNT)}", self.random.choice(SITES), True

    def allocate_number(self):
        self.last_number += 1
        return str(self.last_number)

    def start_leaver(self, number):
        self.cluster.run_ctl("user", "credentials", number, "--output", f"{number}.json")
        self.headsets[number] = self.cluster.start_headset(number)

    # Each `plan_` method returns the model after an operation, and a function that performs it.

    def plan_sync(self, key):
        people, fixed_numbers = dict(self.model.people), {*WITNESSES, *self.scim_paths}
        numbers = [number for number in people if number not in fixed_numbers]
        self.random.shuffle(numbers)
        leavers, numbers = numbers[: PERSON_COUNT // 4], numbers[PERSON_COUNT // 4 :]
        if leavers:
            self.start_leaver(leavers[0])
        for number in leavers:
            del people[number]
        people |= {number: self.draw_person() for number in numbers[::2]}
        hired = [self.allocate_number() for _ in range(PERSON_COUNT - len(numbers))]
        people |= {number: self.draw_person() for number in hired}
        rows = [
            f"{number};{name};{site};{f'B{number}' * has_badge}\n"
            for number, (name, site, has_badge) in people.items()
        ]
        file = "".join(["Employee ID;Name;Site;Badge\n", *rows]).encode()
        mute = {"op": "mute", "user": numbers[0] if numbers else "2"}

        def sync_people():
            path = f"/v1/users/sync?confirmed=true&key={key}"
            with ThreadPoolExecutor(1) as executor:
                sync = executor.submit(self.complete_request, "POST", path, file)
                # The sync may rename the user between the look-up of the number and the commit.
                self.send_request("POST", "/v1/changes", {"key": f"{key}m", "operations": [mute]})
                sync.result()

        return Model(people, self.model.places), sync_people

    def plan_scim_hire(self, _key):
        number = self.allocate_number()
        name, site, _ = self.draw_person()
        body = {"userName": number, "displayName": name, "active": True}
        body |= {ENTERPRISE: {"employeeNumber": number}, QUAYVOX: {"site": site}}

        def create_user():
            self.complete_request("POST", "/scim/v2/Users", body, repeated_status=409)
            query = urllib.parse.urlencode({"filter": f'userName eq "{number}"'})
            resources = self.complete_request("GET", f"/scim/v2/Users?{query}")["Resources"]
            if len(resources) != 1:
                raise Violation(f"atomicity: SCIM lists {resources} for {number}")
            self.scim_paths[number] = f"/scim/v2/Users/{resources[0]['id']}"

        people = self.model.people | {number: (name, site, False)}
        return Model(people, self.model.places), create_user

    def plan_scim_edit(self, key):
        if not self.scim_paths:
            return self.plan_scim_hire(key)
        number, people = self.random.choice(sorted(self.scim_paths)), dict(self.model.people)
        path, name = self.scim_paths[number], self.draw_person()[0]
        if self.random.random() < 0.4:
            people[number] = (name, *people[number][1:])
            operation = {"op": "replace", "path": "displayName", "value": name}
        else:
            self.start_leaver(number)
            del people[number], self.scim_paths[number]
            operation = {"op": "replace", "path": "active", "value": False}
        body = {"Operations": [operation]}
        return Model(people, self.model.places), lambda: self.complete_request("PATCH", path, body)

    def plan_place_import(self, key):
        places = {
            f"02:00:5e:10:00:{index:02x}": (f"Berth {key} {index}", self.random.choice(SITES))
            for index in self.random.sample(range(256), 100)
        }
        rows = [f"{bssid};{name};{site}\n" for bssid, (name, site) in places.items()]
        file = "".join(["BSSID;Name;Site\n", *rows]).encode()
        path = f"/v1/places/import?replace=true&key={key}"
        return Model(self.model.people, places), lambda: self.complete_request("POST", path, file)

    def plan_sign_in(self, key):
        self.provider.put_person(key, groups=["north"])

        def sign_in():
            token = wait_until(lambda: self.try_sign_in(key), TIMEOUT_S, interval_s=0.5)
            if not token:
                raise Violation(f"outcome: {key} cannot sign in")
            self.tokens[key] = token

        return self.model, sign_in

    def plan_disabling(self, _key):
        subject = self.random.choice(sorted(self.tokens))
        token = self.tokens.pop(subject)
        self.provider.put_person(subject, is_disabled=True)

        def wait_for_refusal():
            for node in self.cluster.controls:
                if not wait_until(lambda node=node: self.is_refused(token, node), TIMEOUT_S):
                    raise Violation(f"session: {node.name} still accepts the disabled {subject}")

        return self.model, wait_for_refusal

    def try_sign_in(self, subject):
        """Returns a session token, or None if a node or the provider is unavailable."""
        body = {"redirect_uri": REDIRECT_URI}
        status, authorization = self.send_request("POST", "/v1/openid/authorization", body)
        if status != 200:
            return None
        opener = urllib.request.build_opener(
            urllib.request.HTTPSHandler(context=self.provider.tls_context),
            urllib.request.HTTPCookieProcessor(),
            ProviderRedirects(),
        )
        try:
            with opener.open(authorization["url"], timeout=TIMEOUT_S) as form:
                opener.open(form.url, f"subject={subject}".encode(), timeout=TIMEOUT_S)
        except urllib.error.HTTPError as redirect:
            query = urllib.parse.urlsplit(redirect.headers["Location"]).query
        parameters = dict(urllib.parse.parse_qsl(query))
        body = {
            "flow": authorization["flow"],
            **{key: parameters[key] for key in ("code", "state")},
        }
        status, session = self.send_request("POST", "/v1/openid/session", body)
        if status == 401:
            raise Violation(f"session: the sign-in of {subject} was refused: {session}")
        return session.get("token")

    def is_refused(self, token, node):
        return self.send_request("GET", "/v1/session", token=token, node=node)[0] == 401

    def read_model(self, node, is_stale):
        """Has None for a part that `node` does not answer."""
        status, users = self.send_request("GET", "/v1/users" + "?stale=true" * is_stale, node=node)
        people = places = None
        if status == 200:
            people = {
                user["number"]: (user["name"].split(" (")[0], user["site"], user["has_badge"])
                for user in users
            }
        # Places have no stale read, and so no answer without a majority.
        status, rows = (0, []) if is_stale else self.send_request("GET", "/v1/places", node=node)
        if status == 200:
            places = {row["bssid"]: (row["name"], row["site"]) for row in rows}
        return Model(people, places)

    def check_node(self, node, models, is_stale):
        """Returns whether `node` has answered for both the people and the places."""
        actual = self.read_model(node, is_stale)
        for field in ("people", "places"):
            value, expected = getattr(actual, field), [getattr(model, field) for model in models]
            if value is not None and value not in expected:
                differences = [sorted(value.items() ^ other.items())[:5] for other in expected]
                raise Violation(f"atomicity: the {field} of {node.name} differ in {differences}")
        for subject, token in list(self.tokens.items()):
            if self.is_refused(token, node):
                raise Violation(f"session: {node.name} has signed {subject} out")
        if self.fetch_talk_time_s(node) > time.monotonic() - self.cluster.started_at + 1:
            raise Violation(f"report: {node.name} has more talk time than has elapsed")
        return None not in (actual.people, actual.places)

    def fetch_talk_time_s(self, node):
        def fetch_history():
            status, history = self.send_request("GET", "/v1/history", node=node)
            return status == 200 and history

        if not (history := wait_until(fetch_history, TIMEOUT_S)):
            raise Violation(f"report: {node.name} has no history")
        return sum(row["total"]["talk_s"] for row in history["channels"] if row["name"] == "Gang")

    def check_headsets(self):
        for number, headset in list(self.headsets.items()):
            if number in self.model.people:
                if is_revoked(headset):
                    raise Violation(f"leaver: the headset of employee {number} was revoked")
            elif wait_until(lambda headset=headset: is_revoked(headset), TIMEOUT_S):
                self.headsets.pop(number).kill_process()
            else:
                raise Violation(f"leaver: the headset of {number} is not revoked")

    def inject_provider_fault(self, kind, recovery):
        if kind == "pause":
            self.provider.process.send_signal(signal.SIGSTOP)
            recovery.callback(self.provider.process.send_signal, signal.SIGCONT)
        elif kind == "error":
            self.provider.change_settings(token_endpoint_status=503)
            recovery.callback(self.provider.change_settings, token_endpoint_status=0)

    def execute_step(self, plan, faults, provider_fault, fault_delay_s):
        """The faults start `fault_delay_s` after the operation."""
        (model, perform_operation), controls = plan, self.cluster.controls
        stopped_names = {name for fault in faults if fault.kind != "cut" for name in fault.targets}
        with ThreadPoolExecutor(1) as executor:
            with contextlib.ExitStack() as recovery:
                operation = executor.submit(perform_operation)
                time.sleep(fault_delay_s)
                self.inject_provider_fault(provider_fault, recovery)
                for fault in faults:
                    inject_fault(fault, self.cluster, {"Listener": self.headsets["2"]}, recovery)
                self.reachable_nodes = [node for node in controls if node.name not in stopped_names]
                deadline = time.monotonic() + FAULT_DURATION_S
                while time.monotonic() < deadline:
                    for node in self.reachable_nodes:
                        self.check_node(node, [self.model, model], is_stale=True)
                    time.sleep(0.1)
            self.reachable_nodes = controls
            operation.result()
        self.model = model
        for node in controls:
            if not wait_until(lambda node=node: self.check_node(node, [model], False), TIMEOUT_S):
                raise Violation(f"outcome: {node.name} does not answer")
        self.check_headsets()


def run_steps(run, is_control):
    fault_random = random.Random(f"faults {arguments.seed}")
    run.execute_step(run.plan_sync("first"), [], None, 0)
    for round_index in range(arguments.round_count):
        planners = [run.plan_sync, run.plan_scim_edit, run.plan_sign_in] * 2
        planners += [run.plan_scim_hire, run.plan_place_import]
        run.random.shuffle(planners)
        for index, plan_step in enumerate([*planners, run.plan_disabling]):
            faults = draw_faults(fault_random, run.cluster, "Listener")
            provider_fault = fault_random.choice([None, "pause", "error"])
            if is_control:
                faults, provider_fault = [], None
            fault_delay_s = fault_random.choice([0, 0, 0.01, 0.03, 0.08])
            run.cluster.print_step(f"{plan_step.__name__}, {faults}, provider: {provider_fault}")
            plan = plan_step(f"step{round_index}x{index}")
            run.execute_step(plan, faults, provider_fault, fault_delay_s)
    for node in run.cluster.controls:
        if not wait_until(lambda node=node: run.fetch_talk_time_s(node) > 0, TIMEOUT_S):
            raise Violation(f"report: {node.name} has no talk time")


def run_test(cluster, is_control):
    cluster.start_cluster(relay_counts=dict.fromkeys(SITES, 2))
    with run_provider(cluster.directory) as provider:
        provider.change_settings(redirect_uris=[REDIRECT_URI])
        for node in cluster.controls:
            node.kill_process(signal.SIGTERM)
            configure_node(node.directory / "node.toml", provider, cluster.directory, site="north")
            node.start_process()
        require(lambda: cluster.try_changes("Gang"), "the first change")
        try:
            run_steps(Run(cluster, provider, arguments.seed), is_control)
        except Violation as violation:
            return f"{violation}; seed {arguments.seed}"


parser = argparse.ArgumentParser(
    description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--round-count", type=int, default=1, help="a round has 9 operations")
parser.add_argument("--control", action="store_true")
parser.add_argument("--keep", action="store_true")
arguments = parser.parse_args()
run_scenario(run_test)
