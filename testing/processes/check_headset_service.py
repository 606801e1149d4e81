#!/usr/bin/env python3
"""Installs the package on an emulated device, and boots systemd there.

The headset's unit must start by itself, retry its enrolment until the cluster is up, use the sound
card and the synthesizers inside its sandbox, return after a crash, and stop in order.
Usage: check_headset_service.py PACKAGE. It needs what check_sound_card.py needs, and systemd."""

import shutil
import sys

from testbed import run_scenario
from testbed.emulated_device import run_guest, unpack_kernel

INIT_SCRIPT = """#!/busybox sh
/busybox mkdir /bin /new /lower /layers; /busybox --install -s /bin
for module in /modules/*; do insmod $module; done
mount -t tmpfs root /new; cd /new; mkdir usr share etc proc sys dev run tmp var
mount -t 9p -o msize=524288,cache=loose usr /lower; mount -t 9p -o msize=524288 share share
mount -t tmpfs layers /layers; mkdir /layers/upper /layers/work
mount -t overlay -o lowerdir=/lower,upperdir=/layers/upper,workdir=/layers/work usr usr
for name in bin sbin lib lib64; do ln -s usr/$name $name; done
mount -t proc proc proc; mount -t devtmpfs dev dev; ip link set lo up; hostname a17
PATH=/usr/bin:/usr/sbin /busybox chroot . bash -e /share/install.sh > share/install.log 2>&1
exec /busybox switch_root /new /usr/lib/systemd/systemd
"""
COMMON_SCRIPT = """export QUAYVOX_CLUSTER=/var/port/cluster.json QUAYVOX_TIMEOUT_MS=30000
wait_until() { for _ in $(seq 120); do "$@" >/dev/null 2>&1 && return; sleep 1; done; return 1; }
start_cluster() {
    rm -f $QUAYVOX_CLUSTER
    quayvox dev --data-dir /var/port --control-nodes 1 --sites 1 >/dev/null & cluster=$!
    wait_until test -f $QUAYVOX_CLUSTER
}
"""
INSTALL_SCRIPT = """mkdir -p /var/lib/dpkg /var/log /var/tmp; touch /var/lib/dpkg/status
systemd-sysusers; systemd-machine-id-setup
dpkg --force-depends -i /share/quayvox.deb
# The guest has no udev, and the host's own units are no part of the check.
chgrp audio /dev/snd/*; chmod g+rw /dev/snd/*; amixer -q set Master 100% unmute
rm -rf /usr/lib/systemd/system/{multi-user,timers}.target.wants
start_cluster
for line in 'channel add Yard' 'user add Anna' 'join Anna Yard'; do quayvox ctl $line; done
mkdir /etc/quayvox; umask 077
echo "QUAYVOX_ENROLMENT_TOKEN=$(quayvox ctl device enrol-rack --count 1)
QUAYVOX_OPTIONS='--talk off --period-ms 20 --announcements da'" >/etc/quayvox/headset.env
kill $cluster; wait
printf '[Service]\\nExecStart=bash /share/check.sh\\n' >/etc/systemd/system/check.service
ln -s ../check.service /etc/systemd/system/multi-user.target.wants
"""
CHECK_SCRIPT = """exec >/share/check.log 2>&1
has_lines() { [ "$(journalctl -u quayvox-headset | grep -c "$2")" -ge "$1" ]; }
check() { name=$1; shift; wait_until "$@" && echo "passed $name"; }
check retry has_lines 1 'cannot enrol; retrying'
start_cluster
check enrolment has_lines 1 'Ingen er logget ind'
quayvox ctl device assign a17 Anna
check assignment has_lines 1 'Kanal Yard'
check card grep -q period_size /proc/asound/card0/pcm0p/sub0/hw_params
sed -i 's/announcements da/announcements en/' /etc/quayvox/headset.env
sleep 10
systemctl kill --signal=KILL --kill-whom=main quayvox-headset
check restart has_lines 1 'Channel Yard'
sleep 10
has_lines 1 'not spoken' || echo passed synthesizers
systemctl stop quayvox-headset
check stop has_lines 1 '"stopped"'
journalctl -u quayvox-headset; systemd-analyze security quayvox-headset | tail -n 1
systemctl poweroff --force --force
"""
CHECKS = ["retry", "enrolment", "assignment", "card", "restart", "synthesizers", "stop"]


def run_test(cluster, _):
    directory = cluster.directory
    shutil.copy(sys.argv[1], directory / "quayvox.deb")
    (directory / "install.sh").write_text(COMMON_SCRIPT + INSTALL_SCRIPT)
    (directory / "check.sh").write_text(COMMON_SCRIPT + CHECK_SCRIPT)
    run_guest(directory, KERNEL_VERSION, INIT_SCRIPT, memory_mib=2048)
    log = "".join(path.read_text() for path in sorted(directory.glob("*.log")))
    print(log)
    if failed := [name for name in CHECKS if f"passed {name}" not in log]:
        return f"these checks failed: {failed}"


KERNEL_VERSION = unpack_kernel()
run_scenario(run_test)
