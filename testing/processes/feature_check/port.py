"""A cluster of two sites with each kind of client, and the commands that the workloads share."""

import json
import threading
import time
import uuid
from types import SimpleNamespace

import numpy as np

from testbed import require
from testbed.audio import SAMPLE_RATE, WINDOW_S, generate_tone, write_tone_file
from testbed.radio import Radio, wait_for_bridge
from testbed.telephone import BRIDGE_HOST, Softphone, add_line, wait_for_lines, write_certificates
from testbed.webhook_receiver import WebhookReceiver

from .history import (
    CREW_LISTENERS,
    CREW_TALKERS,
    ESCALATION_TIMEOUT_S,
    FIXED_ROUTES,
    Change,
    History,
    Interval,
)

FREQUENCIES_HZ = {
    "Anna": 500,
    "Ben": 900,
    "Driver": 1300,
    "Lorry (guest)": 2000,
    "Caller": 2400,
    "Message": 2800,
}
EMERGENCY_VOICE_HZ = 3300
# The employee numbers of those with a personal headset.
NUMBERS = {"Anna": "1", "Ben": "2", "Day": "3", "Night": "4", "Leaver": "5"}
POOL_NUMBERS = ["6", "7"]
# An emergency's voice and an evacuation lower other speech.
MIN_LEVEL = 0.03
COMMAND_TIMEOUT_S = 90
LOSS_PERCENT = 5


def merge_times(times):
    """Returns the intervals of the consecutive windows in `times`."""
    runs = np.split(times, np.flatnonzero(np.diff(times) > 2.5 * WINDOW_S) + 1)
    return [Interval(float(run[0]), float(run[-1])) for run in runs if len(run)]


class Port:
    def __init__(self, cluster):
        self.cluster, self.history = cluster, History()
        self.is_stopping = threading.Event()
        # A client holds its lock during each attempt of a change.
        self.writer_locks = {"routes": threading.Lock(), "records": threading.Lock()}
        # It is held while the pooled device's holder must not change.
        self.holder_lock, self.holder_number = threading.Lock(), POOL_NUMBERS[0]
        self.headsets, self.rollback_count = {}, 0
        cluster.declare_nodes(("north", "north", "south"), {"north": 2, "south": 2}, 1)
        bridge = cluster.declare_node("bridge-1", "north")
        cluster.launch_nodes()
        bridge.kill_process()
        with (bridge.directory / "node.toml").open("a") as file:
            file.write(f'\n[bridge.sip]\nlisten = "{BRIDGE_HOST}:5060"\n')
            file.write('peers = [{ address = "127.3.1.0/24" }]\n')
        bridge.start_process()
        cluster.wait_for_readiness()
        for channel in ["Gang", "Yard", "Gate", "Desk", "Quay"]:
            cluster.wait_for_changes(channel)
        for relay in cluster.relays:
            cluster.run_ctl("node", "update", relay.name, "--room", relay.name[-1])
        cluster.run_ctl("site", "update", "north", f"--escalation-timeout={ESCALATION_TIMEOUT_S}")
        write_tone_file(cluster.directory / "message.wav", FREQUENCIES_HZ["Message"], 2)
        cluster.run_ctl("evacuation", "message", "north", "message.wav")
        self.receiver = WebhookReceiver(cluster)

    def start_clients(self):
        """The people of `NUMBERS` and `POOL_NUMBERS` must exist."""
        cluster = self.cluster
        cluster.create_routes(
            dict.fromkeys(["Driver", "Signaller"], "north"),
            {"Lift": (["Driver", "Signaller"], {"safety_critical": True, "recorded": True})},
        )
        cluster.add_user("Dora", ["Desk"], ["--dispatcher"])
        cluster.add_user("Clerk", ["Gate"])
        cluster.add_user("Restarter", ["Gate"])
        cluster.add_user("Sam", options=["--dispatcher", "--site", "south"])
        for name, channel in [("Lorry", "Gate"), ("Mate", "Gang")]:
            cluster.run_ctl(
                "guest", "add", name, "--channel", channel, "--site=north", "--expires=2h"
            )
        cluster.enrol_pooled_device("Pool")
        listeners = [*CREW_LISTENERS, *(listener for _, listener in FIXED_ROUTES)]
        for name in [*CREW_TALKERS, "Driver", "Lorry (guest)", *listeners, "Restarter", "Sam"]:
            self.headsets[name] = cluster.start_headset(
                name,
                "open" if name in FREQUENCIES_HZ else "ptt",
                site="south" if name == "Sam" else "north",
                frequency_hz=FREQUENCIES_HZ.get(name, EMERGENCY_VOICE_HZ),
                is_recorded=name in listeners,
                options=[
                    "--announcements",
                    "off",
                    *["--no-gain-control"] * (name not in listeners),
                ],
            )
        self.headsets["Pool"].sign_in(f"B{self.holder_number}")
        self.radio = Radio()
        self.radio.add_line(cluster, "Radio", "Quay")
        add_line(cluster, "700", "--channel", "Desk", "--talk-key")
        wait_for_bridge(cluster, "Radio")
        wait_for_lines(cluster)
        samples = np.frombuffer(generate_tone(FREQUENCIES_HZ["Caller"], SAMPLE_RATE), "<i2")
        write_certificates(cluster.directory)
        self.phone = Softphone(cluster, "Caller", samples=samples, duration_s=600)
        self.start_call()
        draw = f"meta l4proto udp numgen random mod 100 < {LOSS_PERCENT} drop"
        cluster.network.set_filter(
            "loss", [f"ip {side} 127.2.0.0/16 {draw}" for side in ("saddr", "daddr")]
        )

    def start_call(self):
        start = time.time()
        require(lambda: self.phone.dial_number("700") is None, "an answered call")
        self.phone.send_command("sndcode", "*")
        self.headsets["Dora"].require_event("talker_started", start, channel="Desk")

    def keep_caller_talking(self):
        """A caller's burst lasts at most 55 s."""
        while not self.is_stopping.wait(30):
            self.phone.send_command("sndcode", "#*")

    def record_scheduler_stalls(self):
        previous_time = time.time()
        while not self.is_stopping.wait(0.01):
            if (now := time.time()) - previous_time > 0.06:
                self.history.scheduler_stalls.append(Interval(previous_time, now))
            previous_time = now

    def retry_ctl(self, *arguments, writer=None, expected_error=None, **options):
        """Repeats a command with one key while it is refused, unknown or not in effect.

        Returns None if it fails with `expected_error`."""
        key, start = uuid.uuid4().hex, time.time()
        while time.time() < start + COMMAND_TIMEOUT_S:
            with self.writer_locks.get(writer, threading.Lock()):
                result = self.cluster.try_ctl("--json", *arguments, "--key", key, **options)
            reply = json.loads(result.stdout or "{}")
            if writer == "routes" and result.returncode in (0, 5) and reply.get("version"):
                if not reply.get("is_empty"):
                    self.history.changes.append(Change(key, reply["version"], start, time.time()))
            if result.returncode == 0:
                return reply
            if expected_error and expected_error in result.stderr:
                return None
            if result.returncode not in (3, 4, 5):
                break
            time.sleep(0.1)
        raise RuntimeError(
            f"ctl {arguments} exits with {result.returncode}: {reply}{result.stderr}"
        )

    def record_outputs(self):
        history = self.history
        routes = [(talker, listener) for talker in CREW_TALKERS for listener in CREW_LISTENERS]
        for talker, listener in routes + FIXED_ROUTES:
            tone = SimpleNamespace(frequency_hz=FREQUENCIES_HZ[talker])
            times, levels = self.headsets[listener].measure_levels(tone, 0, time.time())
            history.audio.setdefault(listener, {})[talker] = merge_times(times[levels > MIN_LEVEL])
        message = SimpleNamespace(frequency_hz=FREQUENCIES_HZ["Message"])
        times = np.array([packet.time for packet in self.radio.list_packets(0, message)])
        history.audio["Radio"] = {"Message": merge_times(times)}
        history.events = {name: list(headset.events) for name, headset in self.headsets.items()}
        history.webhook_events = self.receiver.find_events("")
