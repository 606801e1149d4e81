"""A guest is heard under its name, hears an evacuation, and can call no one by name. Its access
ends at its removal, and at its expiry with no control node, also on relays that restart afterwards.

The guests run the Linux headset, which ignores their profile, so the servers enforce each limit."""

import time

from testbed import run_scenario, wait_until
from testbed.timing import parse_time

LIFETIME_S = 20


def add_guest(cluster, name, lifetime):
    options = ["--channel", "Gate", "--site", "north", "--expires", lifetime]
    guest = cluster.get_json("guest", "add", name, *options)
    return cluster.create_headset(guest["name"]), parse_time(guest["expires_at"])


def is_heard(talker, listener, timeout_s):
    """Repeats a burst until `listener` plays one."""
    start_index = len(listener.events)

    def try_burst():
        talker.write_command("press")
        time.sleep(0.4)
        talker.write_command("release")
        return listener.find_events("talker_started", start_index=start_index, talker=talker.name)

    return bool(wait_until(try_burst, timeout_s, 0.2))


def find_remaining_access(guest, worker, witness):
    assert is_heard(worker, witness, 30), "the workers do not hear each other"
    if is_heard(guest, worker, 2) or is_heard(worker, guest, 2):
        return f"{guest.name} still has access"


def check_capabilities(cluster, guest, worker):
    if not (is_heard(guest, worker, 30) and is_heard(worker, guest, 30)):
        return f"{guest.name} and {worker.name} do not hear each other"
    for callee in (worker.name, "No such name"):
        start_index = len(guest.events)
        guest.write_command(f"call {callee}")
        if not wait_until(lambda index=start_index: "only dispatch" in str(guest.events[index:])):
            return f"the call to {callee} was not refused: {guest.events[start_index:]}"
    cluster.run_ctl("evacuation", "start", "north", "--drill")
    if not guest.wait_for_event("evacuation_started", timeout_s=30):
        return "the guest does not hear the evacuation"
    cluster.run_ctl("guest", "remove", "Bob", "--wait")
    roll_call = cluster.get_json("evacuation", "status", "north")
    if guest.name not in [entry["name"] for entry in roll_call["unconfirmed"]]:
        return f"the roll call has lost the guest who was removed during it: {roll_call}"
    cluster.run_ctl("evacuation", "end", "north")


def check_expiry_in_evacuation(cluster, worker):
    guest, expires_at = add_guest(cluster, "Cy", "10s")
    guest.start_process()
    cluster.run_ctl("evacuation", "start", "north", "--drill")
    assert time.time() < expires_at, "the guest expired before the evacuation"
    time.sleep(expires_at + 2 - time.time())
    if not (is_heard(guest, worker, 30) and cluster.get_json("guest", "list")):
        return "the guest has expired during an evacuation"
    cluster.run_ctl("evacuation", "end", "north")
    if not wait_until(lambda: not cluster.get_json("guest", "list")):
        return "the guest has not expired after the evacuation"


def run_test(cluster, _is_control):
    cluster.start_cluster(channels=["Gate"])
    anna, ben = (
        cluster.create_personal_headset(name, ["Gate"]).start_process() for name in ("Anna", "Ben")
    )
    bob = add_guest(cluster, "Bob", "2h")[0].start_process()
    if failure := check_capabilities(cluster, bob, anna) or find_remaining_access(bob, anna, ben):
        return failure
    if failure := check_expiry_in_evacuation(cluster, anna):
        return failure

    dora, expires_at = add_guest(cluster, "Dora", f"{LIFETIME_S}s")
    dora.start_process()
    assert is_heard(dora, anna, 30), "Dora is not heard"
    for node in cluster.controls:
        node.kill_process()
    assert is_heard(dora, anna, 10), "Dora is not heard without the control nodes"
    time.sleep(max(0, expires_at + 1.5 - time.time()))
    if failure := find_remaining_access(dora, anna, ben):
        return f"{failure} after the expiry"
    for node in cluster.relays:
        node.kill_process()
        node.start_process()
    dora.kill_process()
    dora.start_process(waits_until_ready=False)
    if failure := find_remaining_access(dora, anna, ben):
        return f"{failure} after a restart"

    for node in cluster.controls:
        node.start_process()
    cluster.wait_for_changes("Quay")
    if not wait_until(lambda: not cluster.get_json("user", "list", "--search", "guest")):
        return "the expired guest was not removed"


run_scenario(run_test)
