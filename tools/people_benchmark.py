#!/usr/bin/env python3
"""Times `ctl user sync` and `ctl roster apply --replace` on a local cluster of four sites.

Each time is that of the whole command, until the change is acknowledged. Another client mutes a
person meanwhile. The people that result are compared with the file.
"""

import argparse
import random
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import astuple, dataclass
from pathlib import Path

from control_benchmark import SETTLING_TIME_S, Client
from local_cluster import Cluster, run_cluster

SITE_COUNT = 4
GANG_SIZE = 8
# A few names are far more common than the rest, so many people share one.
GIVEN_NAMES = [f"{start}{end}" for start in "ABDEHIJKLMNPRSTØÅ" for end in range(30)]
FAMILY_NAMES = [f"{start}{end}sen" for start in "BCFGHJKLMNOPRSTVÆ" for end in range(100)]


@dataclass
class Person:
    number: str
    given_name: str
    family_name: str
    site: str
    badge: str


MUTED_PERSON = Person("1", "Muted", "Person", "site-0", "1")


class Benchmark:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.random = cluster, random.Random(seed)
        self.people: list[Person] = []
        self.hired_count = 0

    def draw_name(self, names: list[str]) -> str:
        return names[int(len(names) * self.random.random() ** 1.5)]

    def hire_person(self) -> Person:
        self.hired_count += 1
        return Person(
            str(100_000 + self.hired_count),
            self.draw_name(GIVEN_NAMES),
            self.draw_name(FAMILY_NAMES),
            f"site-{self.random.randrange(SITE_COUNT)}",
            f"04{self.random.getrandbits(48):012X}",
        )

    def time_command(self, label: str, lines: list[str], *arguments: str) -> None:
        path = self.cluster.directory / "upload.csv"
        path.write_text("\r\n".join([*lines, ""]), encoding="utf-8-sig")
        # The nodes and relays finish the previous change first.
        time.sleep(3)

        def run_command() -> float:
            start_time = time.monotonic()
            self.cluster.capture_ctl_output(*arguments, str(path))
            duration_s = time.monotonic() - start_time
            time.sleep(SETTLING_TIME_S)
            return duration_s

        client, slowest_s = Client(self.cluster, 1), 0.0
        with ThreadPoolExecutor(1) as pool:
            future = pool.submit(run_command)
            while not future.done():
                for kind in ("mute", "unmute"):
                    effect_s = client.measure_effect_time(op=kind, user=MUTED_PERSON.number)
                    slowest_s = max(slowest_s, effect_s)
        print(
            f"{label}: {future.result():.2f} s, slowest mute {slowest_s * 1e3:.0f} ms", flush=True
        )

    def time_sync(self, label: str, *options: str) -> None:
        rows = [";".join([*astuple(person), "Active"]) for person in [MUTED_PERSON, *self.people]]
        header = "Employee ID;First name;Last name;Terminal;Badge;Status"
        self.time_command(label, [header, *rows], "user", "sync", *options)
        if "--preview" not in options:
            self.check_people()

    def check_people(self) -> None:
        actual = {
            user["number"]: (user["name"].split(" (")[0], user["site"], user["has_badge"])
            for user in self.cluster.run_ctl("user", "list")
        }
        expected = {
            person.number: (f"{person.given_name} {person.family_name}", person.site, True)
            for person in [MUTED_PERSON, *self.people]
        }
        assert actual == expected, "the users differ from the file"

    def change_people(self, fraction: float) -> None:
        """Replaces, renames and moves `fraction` of the people each, and swaps as many badges."""
        count = int(len(self.people) * fraction)
        self.random.shuffle(self.people)
        self.people[:count] = [self.hire_person() for _ in range(count)]
        for person in self.random.sample(self.people, count):
            person.family_name = self.draw_name(FAMILY_NAMES)
        for person in self.random.sample(self.people, count):
            person.site = f"site-{self.random.randrange(SITE_COUNT)}"
        for _ in range(count // 2):
            first, second = self.random.sample(self.people, 2)
            first.badge, second.badge = second.badge, first.badge

    def time_shift(self, label: str, shift: list[Person]) -> None:
        rows = [f"{person.number};Gang {index // GANG_SIZE}" for index, person in enumerate(shift)]
        arguments = ["roster", "apply", "--replace", "--create-channels"]
        self.time_command(label, ["Number;Channel", *rows], *arguments)
        users = self.cluster.run_ctl("user", "list")
        actual = {user["number"] for user in users if user["channels"]}
        assert actual == {person.number for person in shift}, "the members differ from the roster"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=90_000)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(Path(directory) / "cluster", f"--sites={SITE_COUNT}") as cluster,
    ):
        benchmark = Benchmark(cluster, arguments.seed)
        cluster.run_ctl("user", "add", "Muted Person", "--number", MUTED_PERSON.number)
        benchmark.people = [benchmark.hire_person() for _ in range(arguments.row_count)]
        benchmark.time_sync("preview, all new", "--preview")
        benchmark.time_sync("sync, all new")
        benchmark.time_sync("sync, no change")
        benchmark.change_people(0.005)
        benchmark.time_sync("sync, 0.5% of each change")
        benchmark.change_people(0.25)
        benchmark.time_sync("sync, 25% of each change", "--confirm")
        half_count = arguments.row_count // 2
        benchmark.time_shift("first shift, half of the people", benchmark.people[:half_count])
        benchmark.time_shift("replace it with the other half", benchmark.people[-half_count:])


if __name__ == "__main__":
    main()
