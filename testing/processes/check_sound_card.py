#!/usr/bin/env python3
"""Runs a headset on stock ALSA, on an emulated HDA card with Debian's kernel.

It must take a free card at its own period, share a busy one, and count each volume on its path.
It needs root, qemu-system-x86, alsa-utils, kmod and cpio. QUAYVOX names the program."""

import json

from testbed import run_scenario, run_shell
from testbed.emulated_device import run_guest, unpack_kernel

INIT_SCRIPT = """#!/busybox sh
/busybox mkdir /bin /new; /busybox --install -s /bin
for module in /modules/*; do insmod $module; done
mount -t tmpfs root /new; cd /new; mkdir usr share etc proc dev tmp
for name in usr share; do mount -t 9p -o msize=524288 $name $name; done
for name in bin sbin lib lib64; do ln -s usr/$name $name; done
mount -t proc proc proc; mount -t devtmpfs dev dev; echo audio:x:29: > etc/group
cp share/quayvox tmp; sleep 3
PATH=/usr/bin:/tmp /busybox chroot . bash /share/guest.sh > share/guest.log 2>&1
/busybox poweroff -f
"""
GUEST_FUNCTIONS = """cd /share; mkfifo /tmp/commands; amixer -q set Master 100% unmute
start_headset() {
    quayvox headset --credentials Anna.json "$@" </tmp/commands >/tmp/events & headset=$!
    exec 3>/tmp/commands; sleep 4
}
report_state() {
    sleep 1; echo status >&3; sleep 1
    echo state $(grep period_size /proc/asound/card0/pcm0p/sub0/hw_params) \\
        $(grep '"status"' /tmp/events | tail -1)
}
stop_headset() { kill $headset; wait $headset; }
"""
# Each step has a command, the card's expected period, and whether the earpiece must then be lost.
# PCM is a software volume, whose lowest step is silent and is reported as -51 dB.
STEPS = [
    ("start_headset", 240, False),
    ("amixer -q set PCM 0", 240, True),
    ("amixer -q set PCM 1", 240, False),
    ("amixer -q set Master 70%", 240, True),
    ("amixer -q set PCM 100%", 240, False),
    ("amixer -q set Master mute", 240, True),
    ("amixer -q set Master 100% unmute", 240, False),
    ("stop_headset; start_headset --period-ms 22", 1024, False),
    ("stop_headset; aplay -q -f dat /dev/zero & sleep 1; start_headset", 1024, False),
    ("amixer -q set PCM 0", 1024, True),
    ("stop_headset; kill %aplay; wait; start_headset --output plughw:CARD=0,DEV=0", 240, False),
]


def run_test(cluster, _):
    cluster.start_cluster(channels=["Yard"])
    cluster.add_member("Anna", "Yard")
    cluster.kill_processes()
    directory = cluster.directory
    commands = "".join(f"{command}; report_state\n" for command, _, _ in STEPS)
    (directory / "guest.sh").write_text(GUEST_FUNCTIONS + commands)
    run_shell(f"strip -o {directory}/quayvox {cluster.binary}")
    run_guest(directory, KERNEL_VERSION, INIT_SCRIPT)
    log = (directory / "guest.log").read_text()
    rows = [line.split(" ", 3) for line in log.splitlines() if line.startswith("state period")]
    states = [(int(row[2]), json.loads(row[3])["is_earpiece_lost"]) for row in rows if row[3:]]
    expected = [step[1:] for step in STEPS]
    if states != expected:
        return f"the periods and faults are {states}, expected {expected}; log: {log[:500]}"


KERNEL_VERSION = unpack_kernel()
run_scenario(run_test)
