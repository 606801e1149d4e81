"""An identity provider hires, renames and dismisses people who use real headsets, across restarts
of the control nodes, an undo and a restore."""

import contextlib
import json
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote

from testbed import CONTROLS, require, run_scenario

ENTERPRISE = "urn:ietf:params:scim:schemas:extension:enterprise:2.0:User"
QUAYVOX = "urn:ietf:params:scim:schemas:extension:quayvox:2.0:User"
BADGE = "04A2B9C1D7"


class Provider:
    def __init__(self, cluster, *options):
        arguments = ["token", "add", "-".join(["provider", *options]), *options]
        self.cluster, self.token = cluster, cluster.get_json(*arguments)["token"]

    def send_request(self, method, path, body=None, expected_status=200):
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/scim+json"}
        node = self.cluster.controls[0]
        with contextlib.closing(self.cluster.api.open_connection(node)) as connection:
            connection.request(method, f"/scim/v2{path}", body and json.dumps(body), headers)
            response = connection.getresponse()
            document = json.loads(response.read() or "{}")
        assert response.status == expected_status, f"{method} {path}: {response.status} {document}"
        return document

    def create_user(self, name, number, expected_status=201, site="north", **attributes):
        body = {"userName": f"{name}@port.example", "displayName": name, "active": True}
        body |= {ENTERPRISE: {"employeeNumber": number}, QUAYVOX: {"site": site}, **attributes}
        return f"/Users/{self.send_request('POST', '/Users', body, expected_status).get('id')}"

    def patch_user(self, path, **values):
        operations = [{"op": "Replace", "path": key, "value": values[key]} for key in values]
        return self.send_request("PATCH", path, {"Operations": operations})


def list_names(cluster):
    return sorted(user["name"] for user in cluster.get_json("user", "list"))


def list_held_back(cluster):
    return [item["id"] for item in cluster.get_json("schedule", "list") if item["held_back"]]


def check_refusals(cluster, provider):
    for options in (["--role=viewer"], ["--role=dispatcher", "--site=north"]):
        Provider(cluster, *options).create_user("Eva", "9", expected_status=403)
    provider.create_user("ANNA", "9", expected_status=409)
    provider.create_user("Eva", "1", expected_status=409)
    provider.create_user("Eva", "9", expected_status=400, site="Nowhere")


def check_emergency(cluster, provider):
    """The leaver's removal waits for a dispatcher, and a DELETE finds them after a sync."""
    gus = provider.create_user("Gus", "7")
    device = cluster.create_pooled_headset("A2").start_process()
    provider.patch_user(gus, badge="G7")
    device.sign_in("G7")
    device.run_command("emergency")
    alerts = require(lambda: cluster.get_json("alert", "list"), "the emergency is listed")
    provider.patch_user(gus, active=False)
    schedule_ids = require(lambda: list_held_back(cluster), "the removal of Gus is listed")
    assert device.get_status()["user"] == "Gus"
    cluster.run_ctl("alert", "acknowledge", alerts[0]["id"])
    cluster.run_ctl("schedule", "confirm", *schedule_ids)
    (cluster.directory / "hr.csv").write_text("Employee ID;Name\n7;Gus\n")
    cluster.run_ctl("user", "sync", "hr.csv", "--partial")
    provider.send_request("DELETE", gus, expected_status=204)


def run_test(cluster, is_control):
    cluster.start_cluster(channels=["Gang"])
    cluster.run_ctl("channel", "add", "Lift", "--safety-critical")
    cluster.add_user("Cai L", ["Lift"], ["--number", "3"])
    cluster.add_user("Dan", ["Lift"])
    provider = Provider(cluster, "--role=dispatcher")
    anna, cai = provider.create_user("Anna", "1", badge=BADGE), provider.create_user("Cai", "003")
    check_refusals(cluster, provider)
    check_emergency(cluster, provider)
    assert list_names(cluster) == ["Anna", "Cai", "Dan"]
    device = cluster.create_pooled_headset("A1").start_process()
    device.sign_in(BADGE)
    for name in ("Cai", "Dan"):
        cluster.start_headset(name)

    edits = [{"displayName": "Anna Holm"}, {"externalId": "A-1"}, {"name.givenName": "Anna"}]
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda values: provider.patch_user(anna, **values), edits))
    require(lambda: device.get_status()["user"] == "Anna Holm", "the device has the new name")
    cluster.run_ctl("backup", "--output", "port.backup")
    assert BADGE.encode() not in (cluster.directory / "port.backup").read_bytes()
    for name in CONTROLS:
        cluster.stop_node(name)
    for name in CONTROLS:
        cluster.start_node(name)
    cluster.wait_for_changes("Spare")
    cluster.wait_for_readiness()
    found = provider.send_request("GET", "/Users?filter=" + quote('externalId eq "A-1"'))
    assert [user["name"] for user in found["Resources"]] == [{"givenName": "Anna"}], found

    assert provider.patch_user(anna, active="False")["active"] is False
    require(lambda: device.get_status()["is_signed_out"], "the device is signed out")
    provider.patch_user(cai, active=False)
    require(lambda: list_held_back(cluster), "the removal of Cai is listed")
    provider.patch_user(cai, active=True)
    assert not list_held_back(cluster) and list_names(cluster) == ["Cai", "Dan"]
    provider.send_request("DELETE", cai, expected_status=204)
    cluster.run_ctl("schedule", "confirm", *require(lambda: list_held_back(cluster), "a removal"))
    assert list_names(cluster) == ["Dan"]

    provider.patch_user(anna, active=True)
    version = cluster.get_json("user", "remove", "1")["version"]
    assert provider.send_request("GET", anna)["active"] is False
    cluster.run_ctl("undo", str(version))
    assert provider.patch_user(anna, displayName="Anna Lund")["active"] is True
    assert list_names(cluster) == ["Anna Lund", "Dan"]

    cluster.run_ctl("restore", "port.backup", "--confirm")
    assert provider.send_request("GET", cai)["active"] is True
    provider.patch_user(anna, active=False)
    assert list_names(cluster) == ["Cai", "Dan"]


run_scenario(run_test)
