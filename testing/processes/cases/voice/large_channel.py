"""Builds a safety-critical channel "Berth" with idle listen-only members."""

import subprocess


def start_large_channel(cluster, members, idle_count):
    """A name in `members` that ends in "?" joins as listen-only. Their headsets are not started."""
    idle_users = [f"idle-{index}" for index in range(idle_count)]
    members = [*members, *(user + "?" for user in idle_users)]
    cluster.start_cluster({"north": 2})
    cluster.create_routes(
        {user.rstrip("?"): "north" for user in members},
        {"Berth": (members, {"safety_critical": True}), "Yard": ([], {})},
    )
    for user in idle_users:
        cluster.run_ctl("user", "credentials", user, "--output", f"{user}.json")
        cluster.processes[user] = subprocess.Popen(
            [
                cluster.binary,
                "headset",
                "--credentials",
                f"{user}.json",
                "--bind",
                cluster.allocate_address(user, "north"),
                "--output",
                "none",
                "--talk",
                "off",
                "--json",
            ],
            cwd=cluster.directory,
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
