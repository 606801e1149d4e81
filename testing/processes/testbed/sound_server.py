"""A private PulseAudio server whose devices are null sinks."""

import os
import subprocess

from .timing import require


class SoundServer:
    """Processes that start later use it."""

    def __init__(self, cluster):
        self.cluster, socket_path = cluster, cluster.directory / "sound-socket"
        os.environ.update(
            HOME=str(cluster.directory),
            XDG_RUNTIME_DIR=str(cluster.directory),
            PULSE_SERVER=f"unix:{socket_path}",
            DBUS_SESSION_BUS_ADDRESS="disabled:",
        )
        command = ["pulseaudio", "-n", "--exit-idle-time=-1", "--use-pid-file=no", "--realtime=no"]
        module = f"module-native-protocol-unix auth-anonymous=1 socket={socket_path}"
        command += ["--high-priority=no", f"--load={module}"]
        cluster.start_process(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        require(lambda: self.run_pactl("info", check=False), "PulseAudio")

    def run_pactl(self, arguments, check=True):
        command = ["pactl", *arguments.split()]
        return subprocess.run(command, capture_output=True, text=True, check=check).stdout.strip()

    def add_sink(self, name):
        settings = f"sink_name={name} rate=48000 channels=1 norewinds=1"
        self.run_pactl(f"load-module module-null-sink {settings}")

    def record_sink(self, name, headset):
        """Appends what the sink plays to the output of `headset`."""
        command = ["parec", f"--device={name}.monitor", "--rate=48000", "--channels=1"]
        command += ["--format=s16le", "--latency-msec=20"]
        process = self.cluster.start_process(command, bufsize=0, stdout=subprocess.PIPE)
        headset.record_audio(process.stdout)
