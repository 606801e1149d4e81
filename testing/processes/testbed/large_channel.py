"""Builds a safety-critical channel "Berth" with idle listen-only members."""


def start_large_channel(cluster, members, idle_count):
    """A name in `members` that ends in "?" joins as listen-only. Their headsets are not started."""
    idle_users = [f"idle-{index}" for index in range(idle_count)]
    members = [*members, *(user + "?" for user in idle_users)]
    cluster.start_cluster()
    cluster.create_routes(
        {user.rstrip("?"): "north" for user in members},
        {"Berth": (members, {"safety_critical": True}), "Yard": ([], {})},
    )
    for user in idle_users:
        cluster.start_headset(user, "off", waits_until_ready=False)
