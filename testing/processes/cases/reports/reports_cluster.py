"""Runs a cluster of separate processes in private network and mount namespaces."""

import array
import json
import math
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

CONTROL_NAMES = ["control-1", "control-2", "control-3"]
RELAY_NAMES = ["north-1", "north-2"]


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


def wait_until(condition, timeout_s=30.0):
    """Returns the first truthy result of `condition`, or None after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if result := condition():
            return result
        time.sleep(0.1)
    return None


class Host:
    """A network and mount namespace on the bridge, at 192.0.2.`index`, with its own /etc/hosts."""

    def __init__(self, cluster, index):
        self.address, self.bridge_port = f"192.0.2.{index}", f"port{index}"
        self.hosts_path = cluster.directory / f"hosts-{index}"
        self.hosts_path.write_text("127.0.0.1 localhost\n")
        script = f"mount --bind {self.hosts_path} /etc/hosts && echo && exec sleep infinity"
        holder = subprocess.Popen(["unshare", "-nm", "sh", "-c", script], stdout=subprocess.PIPE)
        cluster.processes[f"host-{index}"] = holder
        holder.stdout.readline()
        self.prefix = [
            "nsenter",
            "-t",
            str(holder.pid),
            "-n",
            "-m",
            "env",
            "-C",
            str(cluster.directory),
        ]
        run_shell(
            f"ip link add {self.bridge_port} type veth peer name eth0 netns {holder.pid}; ip link"
            f" set {self.bridge_port} master bridge0 up"
        )
        self.run_shell(
            f"ip link set lo up; ip address add {self.address}/24 dev eth0; ip link set eth0 up"
        )

    def run_shell(self, command):
        subprocess.run([*self.prefix, "sh", "-ec", command], check=True)


class Headset:
    """Records events, and the times of loud output blocks. With `is_talker`, it sends a live
    warbling tone."""

    def __init__(self, cluster, user, *arguments, is_talker=False, prefix=(), credentials=None):
        credentials = credentials or f"{user}.json"
        if not (cluster.directory / credentials).exists():
            cluster.run_ctl("user", "credentials", user, "--output", credentials)
        self.events, self.loud_times, self.is_input_paused = [], [], False
        self.socket_path = str(cluster.directory / f"{user}.socket")
        defaults = ["--input", "-", "--talk", "open"] if is_talker else ["--input", "none"]
        self.process = subprocess.Popen(
            [
                *prefix,
                cluster.binary,
                "headset",
                "--credentials",
                credentials,
                "--output",
                "-",
                "--json",
                "--no-cues",
                "--control-socket",
                self.socket_path,
                *defaults,
                *arguments,
            ],
            cwd=cluster.directory,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            bufsize=0,
        )
        cluster.processes[f"headset-{self.process.pid}"] = self.process
        for target in [self.read_events, self.read_audio] + [self.write_audio] * is_talker:
            threading.Thread(target=target, daemon=True).start()

    def read_events(self):
        for line in self.process.stderr:
            self.events.append(line.decode().strip())

    def read_audio(self):
        remainder = b""
        while block := self.process.stdout.read(9600):
            block = remainder + block
            block, remainder = block[: len(block) & ~1], block[len(block) & ~1 :]
            if max(array.array("h", block), default=0) > 500:
                self.loud_times.append(time.monotonic())

    def write_audio(self):
        samples = array.array(
            "h",
            (
                int(
                    6000
                    * (1.2 + math.sin(index * math.tau / 12000))
                    * math.sin(index * math.tau / 96)
                )
                for index in range(12000)
            ),
        ).tobytes()
        start, block_count = time.monotonic(), 0
        try:
            while True:
                if not self.is_input_paused:
                    self.process.stdin.write(samples[block_count % 50 * 480 :][:480])
                block_count += 1
                time.sleep(max(0, start + block_count * 0.005 - time.monotonic()))
        except (OSError, ValueError):
            pass

    def send_command(self, command):
        import socket

        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(self.socket_path)
            connection.sendall(command.encode() + b"\n")
            return connection.makefile().readline().strip()

    def is_hearing(self):
        return bool(self.loud_times) and time.monotonic() - self.loud_times[-1] < 0.3

    def find_events(self, text, start_index=0):
        return [event for event in self.events[start_index:] if text in event]


class Browser:
    """Chromium with its default timer settings, driven through DevTools pipes. It plays into a
    private PulseAudio null sink."""

    def __init__(self, cluster, prefix=()):
        home = cluster.directory / "browser"
        home.mkdir()
        environment = {
            **os.environ,
            "HOME": str(home),
            "XDG_RUNTIME_DIR": str(home),
            "PULSE_SERVER": f"unix:{home}/socket",
        }
        options = dict(env=environment, stderr=subprocess.DEVNULL)
        cluster.processes["sound-server"] = subprocess.Popen(
            [
                "pulseaudio",
                "-n",
                "--exit-idle-time=-1",
                "-L",
                "module-null-sink sink_name=speaker",
                "-L",
                f"module-native-protocol-unix socket={home}/socket auth-anonymous=1",
            ],
            **options,
        )
        assert wait_until((home / "socket").exists, 10), "PulseAudio did not start"
        cluster.processes["sound-monitor"] = self.monitor = subprocess.Popen(
            [
                "parec",
                "-d",
                "speaker.monitor",
                "--channels=1",
                "--format=s16le",
                "--latency-msec=50",
            ],
            stdout=subprocess.PIPE,
            **options,
        )
        self.loud_times, self.message_id, self.session_id, self.received = [], 0, None, b""
        threading.Thread(target=self.read_audio, daemon=True).start()
        cluster.processes["browser"] = self.process = subprocess.Popen(
            [
                *prefix,
                "sh",
                "-c",
                'exec "$@" 3<&0 4>&1 </dev/null >/dev/null',
                "sh",
                os.environ.get("CHROMIUM", "chromium"),
                "--headless=new",
                "--no-sandbox",
                "--disable-gpu",
                "--disable-background-networking",
                "--no-proxy-server",
                "--ignore-certificate-errors",
                "--remote-debugging-pipe",
                f"--user-data-dir={home}/profile",
                "--window-size=1400,900",
                "about:blank",
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
            start_new_session=True,
            **options,
        )
        self.process.kill = lambda: os.killpg(self.process.pid, 9)

    def read_audio(self):
        while block := self.monitor.stdout.read(4410):
            if max(array.array("h", block)) > 500:
                self.loud_times.append(time.monotonic())

    def send_command(self, method, **parameters):
        self.message_id += 1
        session = (
            {} if method.startswith(("Target.", "Browser.")) else {"sessionId": self.session_id}
        )
        self.process.stdin.write(
            json.dumps(
                {"id": self.message_id, "method": method, "params": parameters, **session}
            ).encode()
            + b"\0"
        )
        while True:
            while b"\0" not in self.received:
                assert (block := self.process.stdout.read(65536)), "the browser has exited"
                self.received += block
            message, self.received = self.received.split(b"\0", 1)
            if (message := json.loads(message)).get("id") == self.message_id:
                return message["result"]

    def open_console(self, cluster):
        """Signs in with the admin token, and clicks once, which allows sound."""
        token = json.loads((cluster.directory / "port/cluster.json").read_text())["token"]
        # A starting browser may cancel its first requests.
        for _ in range(4):
            self.target_id = self.send_command(
                "Target.createTarget", url=f"https://192.0.2.1:7400/#token={token}"
            )["targetId"]
            self.attach_page()
            if wait_until(
                lambda: (
                    self.evaluate_script("document.querySelector('#connection')?.textContent")
                    == "Live"
                ),
                10,
            ):
                break
            print(
                "reopening the console:",
                self.evaluate_script("location.href + ' ' + document.body.innerText.slice(0, 200)"),
            )
            self.send_command("Target.closeTarget", targetId=self.target_id)
        else:
            raise RuntimeError("the console is not live")
        for kind in ["mousePressed", "mouseReleased"]:
            self.send_command(
                "Input.dispatchMouseEvent", type=kind, x=80, y=20, button="left", clickCount=1
            )

    def attach_page(self):
        self.session_id = self.send_command(
            "Target.attachToTarget", targetId=self.target_id, flatten=True
        )["sessionId"]

    def evaluate_script(self, script):
        return self.send_command(
            "Runtime.evaluate", expression=script, returnByValue=True, awaitPromise=True
        )["result"].get("value")

    def get_title(self):
        return self.send_command("Target.getTargetInfo", targetId=self.target_id)["targetInfo"][
            "title"
        ]


class Cluster:
    def __init__(self):
        self.binary = os.path.abspath(os.environ["QUAYVOX"])
        self.directory = Path(tempfile.mkdtemp(prefix="quayvox-reports-"))
        self.processes, self.prefixes, self.roles = {}, {}, {}
        run_shell(
            "ip link set lo up; ip link add bridge0 type bridge; ip address add 192.0.2.1/24 dev"
            " bridge0; ip link set bridge0 up"
        )

    def start_cluster(self, addresses=None, settings=None):
        """`addresses` and `settings` give a node's address and further TOML keys, by its name."""
        if settings is None:
            settings = {}
        if addresses is None:
            addresses = {}
        lines = ['sites = ["north"]', "nodes = ["]
        for index, name in enumerate(CONTROL_NAMES + RELAY_NAMES):
            self.roles[name] = role = "control" if name in CONTROL_NAMES else "relay"
            address = addresses.get(name, f"192.0.2.1:{7400 + index}")
            lines.append(
                f'{{ name = "{name}", role = "{role}", site = "north", address = "{address}",'
                f' monitoring_listen = "127.0.0.1:{9400 + index}", runtime_dir ='
                f' "{self.directory}/run/{name}"{settings.get(name, "")} }},'
            )
        (self.directory / "port.toml").write_text("\n".join(lines + ["]"]))
        subprocess.run(
            [self.binary, "init", "port.toml", "--output", "port"],
            cwd=self.directory,
            check=True,
            stdout=subprocess.DEVNULL,
        )
        for name in CONTROL_NAMES + RELAY_NAMES:
            self.start_node(name)
        self.wait_for_changes("Gang 1")

    def wait_for_changes(self, channel):
        """Waits until the cluster accepts the creation of `channel`."""
        assert wait_until(
            lambda: (
                self.run_ctl(
                    "channel",
                    "add",
                    channel,
                    "--key",
                    "add-" + channel.replace(" ", "-"),
                    check=False,
                ).returncode
                == 0
            )
        ), "the cluster accepts no change"

    def add_recorder(self, name, port):
        token = self.get_json(
            "node",
            "add",
            name,
            "--role",
            "recorder",
            "--site",
            "north",
            "--address",
            f"192.0.2.1:{port}",
        )["token"]
        self.run_ctl(
            "node",
            "enrol",
            token,
            "--directory",
            f"port/{name}",
            "--runtime-dir",
            f"run/{name}",
            "--monitoring-listen",
            f"127.0.0.1:{port + 2000}",
        )
        self.roles[name] = "recorder"
        self.start_node(name)

    def add_members(self, channel, *users):
        for user in users:
            self.run_ctl("user", "add", user, "--site", "north")
            self.run_ctl("join", user, channel)

    def start_node(self, name, *arguments):
        command = [
            *self.prefixes.get(name, []),
            self.binary,
            self.roles[name],
            "--config",
            f"port/{name}/node.toml",
            *arguments,
        ]
        self.processes[name] = subprocess.Popen(
            command,
            cwd=self.directory,
            stdout=open(self.directory / f"{name}.log", "a"),
            stderr=subprocess.STDOUT,
        )

    def kill_node(self, name):
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def run_ctl(self, *arguments, check=True, prefix=(), timeout_s=400):
        result = subprocess.run(
            [*prefix, self.binary, "ctl", "--cluster", "port/cluster.json", *arguments],
            cwd=self.directory,
            input="",
            capture_output=True,
            text=True,
            timeout=timeout_s,
        )
        result.text = (result.stdout + result.stderr).strip()
        assert not check or result.returncode == 0, (
            f"ctl {arguments} exited with {result.returncode}: {result.text}"
        )
        return result

    def get_json(self, *arguments):
        return json.loads(self.run_ctl("--json", *arguments).stdout)


def run_scenario(scenario):
    """Exits with 1 if `scenario(cluster, is_control)` returns a failure, 0 if not, and 2 if it
    raises."""
    if "QUAYVOX_IN_NAMESPACE" not in os.environ:
        os.execvpe(
            "unshare",
            ["unshare", "-nm" if os.geteuid() == 0 else "-rnm", sys.executable, "-u", *sys.argv],
            {**os.environ, "QUAYVOX_IN_NAMESPACE": "1"},
        )
    cluster = None
    try:
        cluster = Cluster()
        failure = scenario(cluster, "--control" in sys.argv)
        exit_code, message = (1, f"BUG: {failure}") if failure else (0, "OK")
    except Exception as error:
        traceback.print_exc()
        exit_code, message = 2, f"SET-UP FAILED: {error}"
    finally:
        if cluster:
            for name in reversed(list(cluster.processes)):
                cluster.kill_node(name)
            shutil.rmtree(cluster.directory, ignore_errors=True)
    print(message, flush=True)
    os._exit(exit_code)
