"""`ctl user sync` with real headsets: a leaver on a personal headset, one on a pooled device, and
one on a lift. The leader is killed in between, and the sync meets an undo and a restore."""

from testbed import CONTROLS, require, run_scenario

STAFF = {
    "Anna": "1;Anna;Bæk;north;;Active",
    "Ben": "2;Ben;Holm;north;0B2;Active",
    "Cai": "3;Cai;Lund;north;0C3;Active",
    "Dan": "4;Dan;Skov;north;;Active",
}
LIFT = "Lift"


def write_staff(cluster, *rows):
    lines = ["Employee ID;First name;Last name;Terminal;Badge;Status", *rows, ""]
    (cluster.directory / "hr.csv").write_bytes("\r\n".join(lines).encode("cp1252"))


def list_names(cluster, *options):
    return sorted(user["name"] for user in cluster.get_json("user", "list", *options))


def list_held_back(cluster):
    schedules = cluster.get_json("schedule", "list")
    return [line for schedule in schedules for line in schedule["held_back_descriptions"]]


def require_revocation(headset):
    def is_refused():
        return any("revoked" in item["reason"] for item in headset.find_events("relay_unavailable"))

    require(is_refused, f"the relays refuse headset {headset.name}")


def check_site_limit(cluster):
    """The file of a dispatcher of the south covers nobody in the north."""
    token = cluster.get_json("token", "add", "hr", "--role", "dispatcher", "--site", "south")
    arguments = ["user", "sync", "hr.csv", "--confirm", "--token", token["token"]]
    write_staff(cluster, "4;Dan;Berg;south;;Active")
    assert "row 2: user" in cluster.try_ctl(*arguments).stderr
    write_staff(cluster, "9;Ida;Syd;south;;Active")
    answer = cluster.get_json(*arguments)
    assert answer["summary"] == "1 new", answer
    cluster.run_ctl("undo", str(answer["version"]))


def run_test(cluster, is_control):
    cluster.start_cluster(relay_counts={"north": 2, "south": 1}, channels=["Gang"])
    cluster.run_ctl("channel", "add", LIFT, "--safety-critical")
    write_staff(cluster, *STAFF.values())
    cluster.run_ctl("user", "sync", "hr.csv")
    check_site_limit(cluster)
    for number, channel in [("1", "Gang"), ("2", "Gang"), ("3", LIFT), ("4", LIFT)]:
        cluster.run_ctl("join", number, channel)
    anna, cai, dan = (cluster.start_headset(number) for number in "134")
    device = cluster.create_pooled_headset("A1").start_process()
    device.sign_in("b2")
    everyone = ["Anna Bæk", "Ben Holm", "Cai Lund", "Dan Skov"]
    require(lambda: list_names(cluster, "--online") == everyone, "everyone is online")
    cluster.run_ctl("backup", "--output", "port.backup")

    # Anna is missing, and Ben and Cai have left. New people get their badges.
    rows = [STAFF[name].replace("Active", "Terminated") for name in ("Ben", "Cai")]
    rows += ["4;Dan;Skov Ås;south;;Active", "5;Eva;Ny;north;B2;", "6;Finn;Ny;north;C3;"]
    write_staff(cluster, *rows)
    version = cluster.get_json("user", "sync", "hr.csv", "--preview")["version"]
    refusal = cluster.try_ctl("user", "sync", "hr.csv")
    assert "online: Anna Bæk, Ben Holm, Cai Lund" in refusal.stderr and refusal.returncode == 1
    cluster.run_ctl("user", "update", "4", "--name", "Dan S")
    arguments = ["user", "sync", "hr.csv", "--confirm"]
    assert "preview again: Dan S" in cluster.try_ctl(*arguments, f"--base-version={version}").stderr
    answer = cluster.get_json(*arguments, "--key", "night", "--wait")
    assert answer["held_back_users"] == ["Cai Lund"], answer
    require_revocation(anna)
    require(lambda: device.get_status()["is_signed_out"], "the device is signed out")
    device.sign_in("b2")
    assert device.get_status()["user"] == "Eva Ny"
    dan.require_event("talker_started", cai.talk(0.5) - 1, talker="Cai Lund")
    require(lambda: len(list_held_back(cluster)) == 1, "the removal of Cai is listed")

    for name in CONTROLS:
        cluster.stop_node(name)
        repetition = cluster.get_json(*arguments, "--key", "night", "--timeout-ms", "30000")
        assert repetition["version"] == answer["version"], repetition
        cluster.start_node(name)
        assert cluster.wait_for_health()
    assert cluster.get_json(*arguments)["is_empty"] and len(list_held_back(cluster)) == 1
    # A restarted control node learns who is online as the relays connect to it.
    online = ["Cai Lund", "Dan Skov Ås", "Eva Ny"]
    require(lambda: list_names(cluster, "--online") == online, "only those who stay are online")

    # A corrected export cancels the held-back removal.
    write_staff(cluster, STAFF["Cai"])
    cluster.run_ctl("user", "sync", "hr.csv", "--partial")
    assert list_held_back(cluster) == []

    # A restore returns the leavers without their headsets, and the next sync removes them again.
    cluster.run_ctl("restore", "port.backup", "--confirm")
    assert list_names(cluster) == everyone
    assert cluster.get_json("user", "show", "1")["headsets"] == []
    write_staff(cluster, *rows)
    cluster.run_ctl(*arguments)
    require(lambda: list_held_back(cluster), "the removal of Cai is listed again")
    schedules = cluster.get_json("schedule", "list")
    cluster.run_ctl("schedule", "confirm", *(item["id"] for item in schedules if item["held_back"]))
    require_revocation(cai)
    assert cluster.get_json(*arguments)["summary"] == "1 with a badge change"
    device.sign_in("c3")
    assert device.get_status()["user"] == "Finn Ny"


run_scenario(run_test)
