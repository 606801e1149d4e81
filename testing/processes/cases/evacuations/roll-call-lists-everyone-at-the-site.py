"""A roll call lists a visitor, a guest, a muted worker, a vacant device, a pooled device's holder
and a headset that fell silent. It omits whoever is off shift or at another site."""

import csv

from testbed import require, run_scenario, wait_until
from testbed.roll_call import check_states, list_audit_verbs


def run_test(cluster, _):
    cluster.start_cluster(("north", "south", "south"), {"north": 2, "south": 2})
    cluster.add_crew("Gang", "north", "Anna", "=Silent", "Off", "Absent", "Away")
    cluster.add_crew("Yard", "south", "Visitor")
    cluster.run_ctl("mute", "Anna")
    cluster.add_user("Holder", options=["--site", "north", "--badge", "4711"])
    names = ["Anna", "=Silent", "Off", "Visitor"]
    anna, silent, off, visitor = cluster.start_recorded_headsets("north", *names, talk_mode="off")
    [away] = cluster.start_recorded_headsets("south", "Away", talk_mode="off")
    vacant, held = (
        cluster.create_pooled_headset(label, talk_mode="off").start_process()
        for label in ["Rack 1", "Rack 2"]
    )
    held.sign_in("4711")
    options = ["--channel", "Gang", "--site", "north", "--expires", "1h"]
    guest_name = cluster.get_json("guest", "add", "Driver", *options)["name"]
    cluster.start_headset(guest_name, "off")
    require(lambda: cluster.get_json("status")["online_user_count"] == 7, "all are online")
    off.stop_process()
    silent.kill_process()
    require(lambda: cluster.get_json("status")["online_user_count"] == 5, "two are offline")

    status = cluster.get_json("evacuation", "start", "north", "--drill")
    if not status["active"] or len(status["unconfirmed"]) != 6:
        return f"the start's answer is {status}"
    for headset in [anna, visitor, vacant, held]:
        headset.require_event("evacuation_started")
    held.run_command("position -33.9 18.4")
    held.run_command("confirm-evacuation")
    expected = dict.fromkeys(["Anna", guest_name, "Visitor", "Rack 1"], "played")
    expected |= {"Holder": "confirmed", "=Silent": "not_reached"}
    if failure := check_states(cluster, "north", expected, "after one confirmation"):
        return failure
    entry = cluster.get_json("evacuation", "status", "north")["unconfirmed"][0]
    if entry["name"] != "=Silent" or entry["online"] or not entry["last_seen"]:
        return f"the first unconfirmed entry is {entry}"

    cluster.run_ctl("device", "sign-out", "Rack 2", "--confirm")
    if not wait_until(
        lambda: not cluster.get_json("evacuation", "status", "north")["confirmed"][0]["online"]
    ):
        return "a holder who has returned the device is still online"
    cluster.run_ctl("evacuation", "mark-safe", "north", "=silent")
    cluster.run_ctl("evacuation", "end", "north")
    visitor.require_event("evacuation_ended")
    cluster.run_ctl("user", "remove", "Visitor", "--confirm")
    expected["=Silent"] = "marked_safe"
    if failure := check_states(cluster, "north", expected, "after the end and a removal"):
        return failure
    cluster.run_ctl("evacuation", "status", "north", "--output", "roll-call.csv")
    with (cluster.directory / "roll-call.csv").open(encoding="utf-8-sig") as file:
        exported = {row["name"]: row for row in csv.DictReader(file)}
    names = ["Anna", guest_name, "Rack 1", "Visitor", "'=Silent", "Holder"]
    details = [exported["Holder"]["position"], *(exported[name]["kind"] for name in names[:3])]
    if list(exported) != names or details != [
        "33.90000S 18.40000E",
        "person",
        "guest",
        "vacant device",
    ]:
        return f"the CSV file lists {exported}"
    if away.find_events("evacuation_started"):
        return "a headset at another site sounded the evacuation"
    verbs = [("token:admin", verb) for verb in ["start", "mark", "end"]]
    require(lambda: list_audit_verbs(cluster) == verbs, "the orders are audited")


run_scenario(run_test)
