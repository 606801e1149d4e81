"""`explain` must say that a holder's pooled device is locked or off, and that it was locked.

--control leaves the device usable, and expects no such reason."""

import time

from testbed import ONE_SITE, format_time, run_scenario, wait_until


def lock_device(cluster, is_control):
    cluster.start_sites(ONE_SITE)

    def has_reason(text, *options):
        return text in cluster.try_ctl("explain", "Anna", "Ben", *options).stdout

    cluster.apply_operations(
        {"op": "add_channel", "name": "Crane 4", "recorded": True},
        {"op": "add_device", "label": "A17", "site": "north"},
    )
    cluster.add_member("Anna", "Crane 4")
    cluster.run_ctl("user", "add", "Ben", "--site", "north", "--badge", "B1")
    cluster.run_ctl("join", "Ben", "Crane 4")
    cluster.run_ctl("user", "credentials", "A17", "--output", "A17.json")
    device = cluster.start_headset("A17", "off")
    device.run_command("sign-in B1")
    assert wait_until(lambda: device.find_events("signed_in")), "Ben is not signed in"
    time.sleep(2)
    if not is_control:
        device.run_command("sign-in UNKNOWN")
    time.sleep(6)
    found = [
        has_reason("is locked"),
        has_reason("was locked", "--at", format_time(time.time() - 2)),
    ]
    if not is_control:
        device.stop_process()
    time.sleep(5)
    found.append(has_reason("No relay hears Ben"))
    return found != [not is_control] * 3 and f"is locked, was locked and is off: {found}"


run_scenario(lock_device)
