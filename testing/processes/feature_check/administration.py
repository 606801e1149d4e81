"""Two clients that change the routes and the records, and model the result of each change."""

import copy
import itertools
import json
import time
from dataclasses import dataclass, field

from testbed import PASSWORD, format_time, require

from .history import CREW_LISTENERS, CREW_TALKERS, Listing, StablePeriod
from .port import COMMAND_TIMEOUT_S, NUMBERS, POOL_NUMBERS

IDLE_USER_COUNT = 1000
SCHEDULE_DELAY_S = 3
STABLE_PERIOD_S = 2


@dataclass
class Person:
    name: str
    channels: list[str] = field(default_factory=list)
    muted: bool = False


class RouteClient:
    """Each `run_` method is a step, which ends once its last change is in effect."""

    def __init__(self, port, random):
        self.port, self.random, self.serials = port, random, itertools.count(10_000)
        self.people = {number: Person(name) for name, number in NUMBERS.items()}
        for number in [*POOL_NUMBERS, *map(str, range(100, 100 + IDLE_USER_COUNT))]:
            self.people[number] = Person(f"Worker {number}")
        self.revoked_headsets = set()
        self.sync_people()
        self.apply_roster()

    def send_change(self, *arguments, **options):
        return self.port.retry_ctl(*arguments, "--confirm", "--wait", writer="routes", **options)

    def write_table(self, header, rows):
        path = self.port.cluster.directory / f"table-{next(self.serials)}.csv"
        path.write_text("\n".join([header, *map(";".join, rows), ""]))
        return path.name

    def sync_people(self):
        rows = [(number, item.name, "north", f"B{number}") for number, item in self.people.items()]
        self.send_change("user", "sync", self.write_table("Number;Name;Terminal;Badge", rows))

    def write_roster(self):
        """The file names most people; with `--replace`, the others leave its channels."""
        talker_channels = {NUMBERS[name]: channel for name, channel in CREW_TALKERS.items()}
        for number, person in self.people.items():
            channel = talker_channels.get(number) or self.random.choice(["Gang", "Yard"] * 2 + [""])
            person.channels = [channel] if channel else []
        rows = [(number, *item.channels) for number, item in self.people.items() if item.channels]
        return self.write_table("Number;Channel", rows)

    def apply_roster(self):
        return self.send_change("roster", "apply", self.write_roster(), "--replace")["version"]

    def rename_person(self):
        number = self.random.choice([NUMBERS["Day"], NUMBERS["Night"], *POOL_NUMBERS])
        self.people[number].name = f"Renamed {next(self.serials)}"
        self.send_change("user", "update", number, "--name", self.people[number].name)

    def run_roster(self):
        self.apply_roster()

    def run_mute(self):
        number = NUMBERS[self.random.choice(list(CREW_TALKERS))]
        self.people[number].muted ^= True
        self.send_change("mute" if self.people[number].muted else "unmute", number)

    def run_undo_after_rename(self):
        channels = {number: person.channels for number, person in self.people.items()}
        rollback_count, version = self.port.rollback_count, self.apply_roster()
        self.rename_person()
        if not self.send_change("undo", str(version), expected_error="is not in the audit log"):
            # The documented limit: a rollback can leave a gap in the audit log.
            assert self.port.rollback_count > rollback_count, f"version {version} has no record"
            return
        for number, person in self.people.items():
            person.channels = channels[number]

    def run_schedule_before_rename(self):
        arguments = ["roster", "apply", self.write_roster(), "--replace", "--confirm"]

        def try_scheduling():
            options = ["--at", format_time(time.time() + SCHEDULE_DELAY_S)]
            # An outage can outlast the delay.
            error = "must be in the future"
            return self.port.retry_ctl(*arguments, *options, writer="routes", expected_error=error)

        schedule_id = require(try_scheduling, "a schedule", COMMAND_TIMEOUT_S)["id"]
        self.rename_person()

        def has_applied():
            schedules = self.port.retry_ctl("schedule", "list")
            return any(
                item["id"] == schedule_id and item["state"] == "applied" for item in schedules
            )

        require(has_applied, f"schedule {schedule_id}", COMMAND_TIMEOUT_S)
        # No command waits for a schedule, so a later change of each listener does.
        self.run_mute()
        time.sleep(1)

    def run_sync(self):
        idle_numbers = [number for number in self.people if int(number) >= 100]
        leavers = self.random.sample(idle_numbers, 40)
        for number in leavers[20:]:
            self.people[number].name = f"Renamed {next(self.serials)}"
        for number in leavers[:20]:
            del self.people[number]
            serial = str(next(self.serials))
            self.people[serial] = Person(f"Worker {serial}")
        self.sync_people()

    def run_sign_in(self):
        port, device = self.port, self.port.headsets["Pool"]
        # An evacuation or an emergency of this device may hold the lock for a whole round.
        if not port.holder_lock.acquire(blocking=False):
            return
        [port.holder_number] = set(POOL_NUMBERS) - {port.holder_number}

        def try_sign_in():
            start = time.time()
            device.write_command(f"sign-in B{port.holder_number}")
            name = self.people[port.holder_number].name
            return device.wait_for_event("signed_in", start, timeout_s=5, user=name)

        try:
            require(try_sign_in, f"the sign-in of {port.holder_number}", COMMAND_TIMEOUT_S)
        finally:
            port.holder_lock.release()

    def run_restore(self):
        """Those who were removed since the backup return, and their headsets stay revoked."""
        path, people = f"{next(self.serials)}.backup", copy.deepcopy(self.people)
        self.port.retry_ctl("backup", "--output", path)
        has_guest = "Mate (guest)" not in self.revoked_headsets
        if has_guest and len(self.port.history.stable_periods) > 8:
            self.send_change("guest", "remove", "Mate")
            del self.people[NUMBERS["Leaver"]]
            self.revoked_headsets |= {"Mate (guest)", "Leaver"}
        self.run_sync()
        self.rename_person()
        self.apply_roster()
        self.run_sign_in()
        self.send_change("restore", path)
        self.people = people

    def build_routes(self):
        numbers = NUMBERS | {"Pool": self.port.holder_number}
        routes = {}
        for listener in CREW_LISTENERS:
            channels = self.people[numbers[listener]].channels if listener in numbers else ["Gang"]
            routes[listener] = [
                talker
                for talker, channel in CREW_TALKERS.items()
                if channel in channels
                and not self.people[NUMBERS[talker]].muted
                and listener not in self.revoked_headsets
            ]
        return routes

    def record_listing(self, step):
        users = [user for user in self.port.retry_ctl("user", "list") if user["number"]]
        actual = {user["number"]: [user["name"], user["channels"], user["muted"]] for user in users}
        expected = {number: list(vars(person).values()) for number, person in self.people.items()}
        actual["holders"] = [user["number"] for user in users if user["device"]]
        expected["holders"] = [self.port.holder_number]
        self.port.history.route_listings.append(Listing(time.time(), step, expected, actual))

    def repeat_steps(self):
        steps = [name for name in dir(self) if name.startswith("run_")]
        while True:
            for step in self.random.sample(steps, len(steps)):
                if self.port.is_stopping.is_set():
                    return
                self.port.cluster.print_step(f"STEP {step}")
                getattr(self, step)()
                start = time.time()
                self.record_listing(step)
                time.sleep(max(0, start + STABLE_PERIOD_S - time.time()))
                period = StablePeriod(start, time.time(), step, self.build_routes())
                self.port.history.stable_periods.append(period)


class RecordClient:
    """Adds and removes tokens, accounts and schedules, which only relays' copies can restore."""

    def __init__(self, port, random):
        self.port, self.random = port, random
        self.expected = {"token": [], "account": [], "schedule": []}

    def send_change(self, *arguments, **options):
        return self.port.retry_ctl(*arguments, writer="records", **options)

    def add_record(self, kind, name):
        """Returns the record's name or id."""
        if kind == "schedule":
            batch = json.dumps({"operations": [{"op": "mute", "user": "Clerk"}]})
            options = ["--at", format_time(time.time() + 7200), "--description", name]
            return self.send_change(kind, "add", "-", *options, standard_input=batch)["id"]
        # A token is shown only once, so the retry of an applied attempt is an error.
        options = {"standard_input": PASSWORD, "expected_error": "was used before"}
        self.send_change(kind, "add", name, "--role", "viewer", **options)
        return name

    def list_records(self, kind):
        items = self.port.retry_ctl(kind, "list")
        if kind != "schedule":
            return sorted(item["name"] for item in items if item["name"].startswith("record-"))
        items = [item for item in items if item["description"].startswith("record-")]
        return sorted(item["id"] for item in items if item["state"] == "pending")

    def repeat_steps(self):
        removals = {"token": "revoke", "account": "remove", "schedule": "cancel"}
        for serial in itertools.count():
            if self.port.is_stopping.wait(0.5):
                return
            kind = self.random.choice(list(removals))
            names = self.expected[kind]
            if names and self.random.random() < 0.4:
                self.send_change(kind, removals[kind], names.pop(self.random.randrange(len(names))))
            else:
                names.append(self.add_record(kind, f"record-{serial}"))
            expected, actual = {kind: sorted(names)}, {kind: self.list_records(kind)}
            self.port.history.record_listings.append(Listing(time.time(), kind, expected, actual))
