"""A bridge's telephone side, and the programs that call it: baresip, SIPp and Kamailio.

Each program binds a loopback address of the case's namespace, and is given IP addresses alone.
"""

import ipaddress
import itertools
import json
import re
import shutil
import socket
import struct
import subprocess
import threading
import wave
from pathlib import Path

import numpy as np

from .audio import AUDIBLE_LEVEL, SAMPLE_RATE, WINDOW_S, measure_tone_levels
from .radio import MU_LAW_VALUES
from .timing import require, wait_until

FILE_DIRECTORY = Path(__file__).with_name("telephone_files")
SPEECH_DIRECTORY = Path("/usr/share/pocketsphinx/test/data/librivox")
BRIDGE_HOST, PBX_HOST = "127.3.0.2", "127.3.0.1"
# The rate at which speech is compared.
NARROWBAND_RATE = 8000
OPUS_PAYLOAD_TYPE = 111
HOST_NUMBERS = itertools.count(1)


def resample(samples, input_rate, output_rate):
    length = len(samples) * output_rate // input_rate
    return np.fft.irfft(np.fft.rfft(samples), length) * length / len(samples)


def read_speech(rate):
    """Returns 25 s of recorded speech, in the range of 16-bit samples."""
    parts = []
    for path in sorted(SPEECH_DIRECTORY.glob("*.wav")):
        with wave.open(str(path)) as file:
            parts.append(np.frombuffer(file.readframes(file.getnframes()), "<i2"))
    return resample(np.concatenate(parts), 16_000, rate)


def encode_mu_law(samples):
    """Returns G.711 bytes."""
    codes = np.argsort(MU_LAW_VALUES)
    boundaries = np.convolve(MU_LAW_VALUES[codes], [0.5, 0.5], "valid")
    return codes[np.searchsorted(boundaries, samples / 32768)].astype(np.uint8).tobytes()


def has_speech(headset, start_index=0):
    """Returns whether the last half second that `headset` played is a part of `read_speech`."""
    data = b"".join(data for _, data in headset.chunks[start_index:][-200:])[-SAMPLE_RATE:]
    if len(data) < SAMPLE_RATE or not any(data):
        return False
    window = resample(np.frombuffer(data, "<i2"), SAMPLE_RATE, NARROWBAND_RATE)
    size, energies = len(REFERENCE_SPEECH), np.cumsum(REFERENCE_SPEECH**2)
    products = np.fft.irfft(np.fft.rfft(REFERENCE_SPEECH) * np.fft.rfft(window, size).conj(), size)
    norms = np.sqrt((energies[len(window) :] - energies[: -len(window)]) * (window**2).sum())
    return (np.abs(products[: len(norms)]) / norms).max() > 0.6


REFERENCE_SPEECH = read_speech(NARROWBAND_RATE)


def write_certificates(directory):
    """Writes ca.pem, and server.pem and server.key for the bridge and the PBX."""
    request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
    for options in [
        "-subj /CN=ca -keyout ca.key -out ca.pem",
        "-subj /CN=server -keyout server.key -out server.pem -CA ca.pem -CAkey ca.key"
        f" -addext subjectAltName=DNS:pbx.test,IP:{PBX_HOST},IP:{BRIDGE_HOST}"
        " -addext basicConstraints=CA:FALSE",
    ]:
        command = f"{request} {options}".split()
        subprocess.run(command, cwd=directory, check=True, capture_output=True)


def start_telephone_cluster(
    cluster, settings, channels, control_count=1, bridge_count=1, command_prefix=()
):
    """Starts a cluster, and returns its first bridge. Each has `settings` in `[bridge.sip]`, and
    the files of `write_certificates` and "password" in its directory."""
    cluster.declare_nodes(("north",) * control_count)
    bridges = [cluster.declare_node(f"bridge-{n + 1}", "north") for n in range(bridge_count)]
    cluster.launch_nodes()
    write_certificates(cluster.directory)
    for index, bridge in enumerate(bridges):
        bridge.kill_process()
        for name in ("ca.pem", "server.pem", "server.key"):
            shutil.copy(cluster.directory / name, bridge.directory)
        (bridge.directory / "password").write_text("secret\n")
        with (bridge.directory / "node.toml").open("a") as file:
            host = ipaddress.ip_address(BRIDGE_HOST) + index
            file.write(f'\n[bridge.sip]\nlisten = "{host}:5060"\n{settings}')
        bridge.command_prefix = list(command_prefix)
        bridge.start_process()
    cluster.wait_for_readiness()
    for channel in channels:
        cluster.wait_for_changes(channel)
    return bridges[0]


def add_line(cluster, extension, *options):
    cluster.run_ctl("line", "add", f"Line {extension}", "--extension", extension, *options)


def list_lines(cluster):
    return cluster.get_json("line", "list")


def list_calls(cluster):
    return [call for line in list_lines(cluster) for call in line["calls"]]


def list_talkers(headset):
    return [talker for row in headset.get_status()["channels"] for talker in row["talkers"]]


def wait_for_lines(cluster):
    require(lambda: not any(line["problem"] for line in list_lines(cluster)), "working lines")


class Softphone:
    """baresip. Its microphone repeats `samples` at 48 kHz, by default speech, for `duration_s`."""

    def __init__(
        self, cluster, name, account="", codec="g711", samples=None, host=None, duration_s=240
    ):
        """`account` has the parameters of its SIP account, and `host` is its domain."""
        self.cluster, self.name, self.events = cluster, name, []
        self.address = f"127.3.1.{next(HOST_NUMBERS)}"
        self.directory = cluster.directory / f"phone-{self.address}"
        self.directory.mkdir()
        samples = read_speech(SAMPLE_RATE) if samples is None else samples
        with wave.open(str(self.directory / "input.wav"), "wb") as file:
            file.setparams((1, 2, SAMPLE_RATE, 0, "NONE", ""))
            file.writeframes(np.resize(samples, duration_s * SAMPLE_RATE).astype("<i2").tobytes())
        modules = [codec, "aufile", "aubridge", "sndfile", "srtp"]
        settings = [
            f"sip_listen {self.address}:5060",
            f"net_interface {self.address}",
            f"ctrl_tcp_listen {self.address}:4444",
            f"dns_server {self.address}:53",
            f"sip_cafile {cluster.directory}/ca.pem",
            f"audio_source aufile,{self.directory}/input.wav",
            "audio_player aubridge,output\naudio_alert aubridge,alert",
            "ausrc_srate 48000\nausrc_channels 1\nopus_stereo no\nopus_sprop_stereo no",
            f"snd_path {self.directory}\nmodule_path /usr/lib/baresip/modules",
            *(f"module {module}.so" for module in modules),
            "module_tmp account.so\nmodule_app menu.so\nmodule_app ctrl_tcp.so\n",
        ]
        (self.directory / "config").write_text("\n".join(settings))
        user = f'"{name}" <sip:{self.number}@{host or self.address}>'
        (self.directory / "accounts").write_text(f"{user};{account}{';regint=0' * (not host)}\n")
        with (self.directory / "log").open("w") as log:
            command = ["baresip", "-4", "-f", self.directory]
            self.process = cluster.start_process(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        self.socket = socket.socket()
        require(lambda: not self.socket.connect_ex((self.address, 4444)), f"baresip of {name}")
        threading.Thread(target=self.read_events, daemon=True).start()

    @property
    def number(self):
        return f"40{self.address.split('.')[-1]}"

    def read_events(self):
        """Each message is JSON in a netstring."""
        stream = self.socket.makefile("rb")
        while length := b"".join(
            itertools.takewhile(bytes.isdigit, iter(lambda: stream.read(1), b""))
        ):
            self.events.append(json.loads(stream.read(int(length) + 1)[:-1]))

    def send_command(self, command, parameters=""):
        self.cluster.print_step(f"{self.name}: {command} {parameters}")
        message = json.dumps({"command": command, "params": parameters}).encode()
        self.socket.sendall(b"%d:%b," % (len(message), message))

    def wait_for_event(self, kind, start_index=0):
        """Returns the first event of `kind`, such as CALL_ESTABLISHED, or None after a timeout."""
        return wait_until(
            lambda: next((e for e in self.events[start_index:] if e.get("type") == kind), None)
        )

    def dial_number(self, number, host=BRIDGE_HOST, transport="udp"):
        """Returns None once the call is answered, or else the reason of its end."""
        start_index, port = len(self.events), 5061 if transport == "tls" else 5060
        self.send_command("dial", f"sip:{number}@{host}:{port};transport={transport}")

        def find_outcome():
            kinds = ("CALL_ESTABLISHED", "CALL_CLOSED")
            return next((e for e in self.events[start_index:] if e.get("type") in kinds), None)

        event = require(find_outcome, f"the outcome of the call of {self.name}")
        return event["param"] if event["type"] == "CALL_CLOSED" else None

    def is_hearing(self, talker):
        """Returns whether the tone of `talker` is in the next second that it decodes."""

        def list_sizes():
            return {path: path.stat().st_size for path in self.directory.glob("*-dec.wav")}

        def read_new_audio():
            for path, size in list_sizes().items():
                with path.open("rb") as file:
                    header = file.read(44).ljust(44, b"\1")
                    channel_count, rate = struct.unpack_from("<HI", header, 22)
                    start = max(44, sizes.get(path, 0))
                    if size - start >= 2 * channel_count * rate:
                        file.seek(start)
                        data = file.read(2 * channel_count * rate)
                        return [
                            resample(np.frombuffer(data, "<i2")[::channel_count], rate, SAMPLE_RATE)
                        ]

        sizes = list_sizes()
        if not (audio := wait_until(read_new_audio, 5)):
            return False
        _, levels = measure_tone_levels(
            [(0, audio[0].astype("<i2").tobytes())], talker.frequency_hz
        )
        return WINDOW_S * (levels > AUDIBLE_LEVEL).sum() > 0.5

    def get_received_bitrate(self):
        """baresip updates it every 3 s."""
        return int(["0", *re.findall(r"audio=\d+/(\d+) ", self.read_log())][-1])

    def read_log(self):
        return (self.directory / "log").read_text(errors="replace")


def find_missing_audio(phone, headset):
    """Returns which of the two does not hear the other, or None. The headset must be talking."""
    start_index = len(headset.chunks)
    if not wait_until(lambda: has_speech(headset, start_index), interval_s=0.3):
        return f"{headset.name} does not hear {phone.name}"
    if not wait_until(lambda: phone.is_hearing(headset)):
        return f"{phone.name} does not hear {headset.name}"


def start_sipp(
    cluster, extensions, duration_s, *options, audio=None, payload_type=0, media_address=None
):
    """Calls each of `extensions`, and repeats the encoded `audio`, by default speech in PCMU,
    unless the RTP is left to the socket at `media_address`.

    The process's exit status is 0 if every call succeeded.
    """
    address = f"127.3.1.{next(HOST_NUMBERS)}"
    directory = cluster.directory / f"sipp-{address}"
    directory.mkdir()
    (directory / "audio").write_bytes(audio or encode_mu_law(REFERENCE_SPEECH))
    (directory / "extensions.csv").write_text("\n".join(["SEQUENTIAL", *extensions, ""]))
    scenario = (
        (FILE_DIRECTORY / "caller.xml").read_text().replace("PAYLOAD_TYPE", str(payload_type))
    )
    if payload_type == OPUS_PAYLOAD_TYPE:
        media = f"RTP/AVP {payload_type}"
        scenario = scenario.replace(media, f"{media}\na=rtpmap:{payload_type} opus/48000/2")
    if media_address:
        scenario = re.sub("<nop>.*</nop>", "", scenario).replace("[media_ip]", media_address[0])
        scenario = scenario.replace("[rtpstream_audio_port]", str(media_address[1]))
    (directory / "caller.xml").write_text(scenario)
    command = ["env", "-C", directory, "sipp", BRIDGE_HOST, "-sf", "caller.xml"]
    command += ["-i", address, "-mi", address, "-ci", address, "-bind_local", "-nostdin"]
    command += ["-inf", "extensions.csv", "-d", str(1000 * duration_s), "-trace_err"]
    command += ["-m", str(len(extensions)), "-l", str(len(extensions)), *options]
    with (directory / "log").open("w") as log:
        return cluster.start_process(command, stdout=log, stderr=log)


def is_pbx_listening():
    with socket.socket() as probe:
        return not probe.connect_ex((PBX_HOST, 5060))


def start_pbx(cluster):
    """Starts Kamailio. It has a PID namespace, so that its children end with the process."""
    shutil.copy(FILE_DIRECTORY / "kamailio.cfg", cluster.directory)
    command = ["unshare", "--pid", "--kill-child", "/usr/sbin/kamailio", "-DD", "-E"]
    command += ["-f", cluster.directory / "kamailio.cfg", "-Y", cluster.directory]
    with (cluster.directory / "kamailio.log").open("a") as log:
        process = cluster.start_process([*command, "-w", cluster.directory], stdout=log, stderr=log)
    require(is_pbx_listening, "Kamailio")
    return process
