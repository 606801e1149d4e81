"""An operator's commands through `quayvox ctl`."""

import json
import subprocess
import time

from .timing import format_time, wait_until

PASSWORD = "long-password-123\n"
HOST_LOAD_PROBLEMS = {"late_speech", "relay_wakes_late", "disk_slow"}


def select_events(timeline, kind):
    return [event for event in timeline["events"] if event["kind"] == kind]


def format_interval(from_s, until_s):
    return ["--from", format_time(from_s), "--until", format_time(until_s)]


class CtlClient:
    """Runs `binary` in `directory`, which has port/cluster.json."""

    def __init__(self, binary, directory):
        self.binary, self.directory = binary, directory
        self.started_at, self.last_step = time.monotonic(), None

    def print_step(self, text):
        """Prints `text` with the elapsed time, unless it repeats the previous step."""
        if text != self.last_step:
            print(f"{time.monotonic() - self.started_at:6.2f} {text}")
        self.last_step = text

    def read_cluster_file(self):
        return json.loads((self.directory / "port/cluster.json").read_text())

    def try_ctl(self, *arguments, standard_input="", node=None, prefix=(), timeout_s=400):
        """With `node`, it uses a copy of the cluster file that lists only that node."""
        path = "port/cluster.json"
        if node:
            contents, path = self.read_cluster_file(), f"only-{node}.json"
            contents["nodes"] = [entry for entry in contents["nodes"] if entry["name"] == node]
            (self.directory / path).write_text(json.dumps(contents))
        result = subprocess.run(
            [*prefix, self.binary, "ctl", "--cluster", path, *arguments],
            cwd=self.directory,
            input=standard_input,
            capture_output=True,
            text=True,
            timeout=timeout_s,
        )
        output = ("" if "--json" in arguments else result.stdout) + result.stderr
        command = " ".join(str(argument)[:40] for argument in arguments)
        self.print_step(f"ctl {command} -> {result.returncode} {output.strip()[:1800]}")
        return result

    def run_ctl(self, *arguments, **options):
        """Like `try_ctl`, but an error fails the set-up."""
        result = self.try_ctl(*arguments, **options)
        assert result.returncode == 0, (
            f"ctl {arguments} exited with {result.returncode}: {result.stdout}{result.stderr}"
        )
        return result

    def get_json(self, *arguments, **options):
        return json.loads(self.run_ctl("--json", *arguments, **options).stdout)

    def apply_operations(self, *operations, options=()):
        batch = json.dumps({"operations": operations})
        self.run_ctl("apply", "-", *options, standard_input=batch)

    def try_changes(self, channel, timeout_s=30):
        """Returns whether the cluster accepts the creation of `channel` within `timeout_s`."""
        arguments = ["channel", "add", channel, "--key", "add-" + channel.replace(" ", "-")]
        return wait_until(lambda: self.try_ctl(*arguments).returncode == 0, timeout_s)

    def wait_for_changes(self, channel, timeout_s=60):
        assert self.try_changes(channel, timeout_s), f"no change is accepted within {timeout_s} s"

    def get_problem_kinds(self):
        return {problem["kind"] for problem in self.get_json("status")["problems"]}

    def get_product_problem_kinds(self):
        """Omits the problems that a loaded host causes by itself."""
        return self.get_problem_kinds() - HOST_LOAD_PROBLEMS

    def wait_for_health(self, timeout_s=30):
        """Returns whether the status shows every node as healthy within `timeout_s`."""

        def is_healthy():
            nodes = json.loads(self.try_ctl("--json", "status").stdout or "{}").get("nodes", [])
            return {node["health"] for node in nodes} == {"healthy"}

        return wait_until(is_healthy, timeout_s)

    def add_user(self, name, channels=(), options=()):
        site_options = [] if "--site" in options else ["--site", "north"]
        self.run_ctl("user", "add", name, *site_options, *options)
        for channel in channels:
            self.run_ctl("join", name, channel)

    def write_credentials(self, name):
        self.run_ctl("user", "credentials", name, "--output", f"{name}.json")

    def add_member(self, name, channel, site="north"):
        """Adds a user with one channel and an enrolled headset."""
        self.add_user(name, [channel], ["--site", site])
        self.write_credentials(name)

    def enrol_pooled_device(self, label):
        self.run_ctl("device", "add", label, "--site", "north")
        self.enrol_headset(self.run_ctl("device", "enrol", label), f"{label}.json", check=True)

    def enrol_headset(self, result, credentials_path, check=False):
        """Runs `headset enrol` with the token that the `ctl` command of `result` printed."""
        token = next(word.strip("'\"") for word in result.stdout.split() if "QV1-" in word)
        command = [self.binary, "headset", "enrol", token, "--credentials", credentials_path]
        return subprocess.run(
            command, cwd=self.directory, check=check, capture_output=True, text=True
        )

    def create_routes(self, users, channels):
        """`users` maps a name to its site. `channels` maps a name to (members, fields of
        `add_channel`). A member whose name ends in "?" only listens."""
        operations = [
            {"op": "add_user", "name": name, "site": site} for name, site in users.items()
        ]
        for name, (members, fields) in channels.items():
            operations.append({"op": "add_channel", "name": name, **fields})
            for member in members:
                right = {"user": member.rstrip("?"), "listen_only": member.endswith("?")}
                operations.append({"op": "join", "channel": name, **right})
        self.apply_operations(*operations, options=["--confirm"])

    def add_crew(self, channel, site, *names):
        self.create_routes(dict.fromkeys(names, site), {channel: (names, {})})

    def sign_in(self, account):
        """Returns a session token. The account's password is `PASSWORD`."""
        return self.run_ctl("sign-in", account, standard_input=PASSWORD).stdout.strip()

    def get_timeline(self, channel, from_s, until_s):
        return self.get_json("recording", "timeline", channel, *format_interval(from_s, until_s))

    def print_timeline(self, channel, from_s, until_s):
        self.try_ctl("recording", "timeline", channel, *format_interval(from_s, until_s))
        return self.get_timeline(channel, from_s, until_s)

    def export_recording(self, channel, from_s, until_s, output="export.wav"):
        """Returns the report of `ctl recording export`, and the file's path."""
        options = [*format_interval(from_s, until_s), "--output", output]
        return self.get_json("recording", "export", channel, *options), self.directory / output
