"""An alert has the sender's position from gpsd, follows it across a restart of gpsd, and keeps it,
with a growing age, after the loss of the headset and a restart of every node."""

import json
import socket
import threading
import time

from testbed import run_scenario, wait_until


class MockGpsd:
    """Reports `fix` five times a second to a client that has asked for it. `None` disconnects."""

    def __init__(self, fix):
        self.fix, self.listener = fix, socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.serve_clients, daemon=True).start()

    def serve_clients(self):
        while True:
            with self.listener.accept()[0] as client:
                client.sendall(b'{"class":"VERSION","release":"3.25"}\r\n')
                assert client.recv(200).startswith(b'?WATCH={"enable":true,"json":true}')
                while fix := self.fix:
                    report = {"class": "TPV", "mode": 3, "lat": fix[0], "lon": fix[1], "eph": 4.2}
                    if client.send(json.dumps(report).encode() + b"\r\n"):
                        time.sleep(0.2)


def run_test(cluster, _is_control):
    def find_position(fix):
        alerts = json.loads(cluster.try_ctl("--json", "alert", "list").stdout or "[]")
        position = alerts and alerts[0]["position"]
        return position and (position["latitude"], position["longitude"]) == fix and position

    cluster.start_cluster()
    cluster.add_crew("Gang", "north", "Anna")
    first_fix, second_fix = (51.9496001, 4.1453002), (-33.8523, 151.2108)
    gpsd = MockGpsd(first_fix)
    sender = cluster.start_headset("Anna", options=["--gpsd", gpsd.address])
    sender.run_command("emergency")
    position = wait_until(lambda: find_position(first_fix), 30)
    if not position or position["accuracy_m"] != 5:
        return f"the alert has the position {position}"
    gpsd.fix = None
    time.sleep(0.5)
    gpsd.fix = second_fix
    if not wait_until(lambda: find_position(second_fix), 30):
        return "the alert does not follow the sender"
    gpsd.fix = None
    time.sleep(1)
    sender.kill_process()
    lost_at = time.time()
    time.sleep(1)
    for name in cluster.nodes:
        cluster.stop_node(name)
    for name in cluster.nodes:
        cluster.start_node(name)
    time.sleep(3)
    min_age_ms = 1000 * (time.time() - lost_at)
    position = wait_until(lambda: find_position(second_fix), 30)
    if not position or not min_age_ms <= position["age_ms"] < min_age_ms + 60_000:
        return f"{min_age_ms:.0f} ms after the loss, the alert has the position {position}"
    cluster.wait_for_changes("After the restart")
    cluster.run_ctl("alert", "acknowledge", cluster.get_json("alert", "list")[0]["id"])
    assert wait_until(lambda: cluster.get_json("alert", "list")[0]["logged"], 30)
    if "-33.85230, 151.21080 ±5 m" not in cluster.run_ctl("alert", "list").stdout:
        return "the acknowledged alert has lost its position"
    return None


run_scenario(run_test)
