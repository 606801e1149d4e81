"""A backup alone must not reveal a badge of four digits. With --state-file, the same holds for a
pooled device's state file.

--control uses a long random badge."""

import hashlib
import hmac
import os
import re
import secrets
import sys

from testbed import run_scenario

# Field 1 of `StoredBadges` and of `LockRecord`, each followed by the tag of field 2.
KEY_PATTERN = re.compile(rb"(?=\x0a\x20(.{32})\x12)", re.DOTALL)
SALT_PATTERN = re.compile(rb"(?=\x09(.{8})\x12\x10)", re.DOTALL)
SHORT_BADGES = [str(number).encode() for number in range(1000, 10_000)]


def search_backup(contents):
    return [
        badge
        for key in set(KEY_PATTERN.findall(contents))
        for badge in SHORT_BADGES
        if hmac.digest(key, badge, "sha256") in contents
    ]


def search_state_file(contents):
    return [
        badge
        for salt in set(SALT_PATTERN.findall(contents))
        for badge in SHORT_BADGES
        if hashlib.pbkdf2_hmac("sha256", badge, salt[::-1], 256, 16) in contents
    ]


def search_badges(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1", "Gang 2"])
    badge = secrets.token_hex(16) if is_control else secrets.choice(SHORT_BADGES).decode()
    cluster.add_user("Anna", ["Gang 1"], ["--badge", badge])
    if "--state-file" in sys.argv:
        device = cluster.create_pooled_headset("A17").start_process()
        device.sign_in(badge)
        device.stop_process()
        matches = search_state_file(device.state_path.read_bytes())
    else:
        cluster.run_ctl("backup", "--output", "port.backup")
        matches = search_backup((cluster.directory / "port.backup").read_bytes())
    return badge.encode() in matches and f"the file reveals the badge {badge}"


os.environ["QUAYVOX_TIMEOUT_MS"] = "30000"
run_scenario(search_badges)
