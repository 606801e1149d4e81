"""Commands on the control socket apply. A button program sends a shift's presses on one connection,
and then `emergency`. It reads no reply, except with `--control`."""

import socket
import threading
import time

from testbed import run_scenario

PRESS_COUNT = 400


def discard_replies(connection):
    while connection.recv(65536):
        pass


def run_test(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1", "Gang 2"])
    dora = cluster.create_personal_headset("Dora", [], ["--dispatcher"]).start_process()
    anna = cluster.create_personal_headset(
        "Anna", ["Gang 1"], options=["--control-socket", "anna.sock"]
    ).start_process()
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(str(cluster.directory / "anna.sock"))
    connection.settimeout(60)
    if is_control:
        threading.Thread(target=discard_replies, args=(connection,), daemon=True).start()
    for _ in range(PRESS_COUNT // 10):
        connection.sendall(b"press\nrelease\n" * 10)
        time.sleep(0.05)
    connection.sendall(b"emergency\n")
    if not dora.wait_for_event("emergency", timeout_s=20):
        return (
            f"the headset ran {len(anna.find_events('burst_started'))} of {PRESS_COUNT} presses and"
            " ignored the emergency, with no error; is_talking ="
            f" {anna.get_status()['is_talking']}, cues = {set(anna.list_cues()) - {'no_listeners'}}"
        )


run_scenario(run_test)
