"""40 services enrol with a token for 30 while each control node crashes in turn, and half of the
services crash too. Exactly 30 get credentials, and each of those connects. `--control` omits the
crashes."""

import time

from testbed import CONTROLS, Headset, run_scenario, wait_until

TOKEN_COUNT, DEVICE_COUNT = 30, 40


def run_test(cluster, is_control):
    cluster.start_cluster()
    token = cluster.get_json("device", "enrol-rack", "--count", str(TOKEN_COUNT))["token"]
    devices = []
    for index in range(DEVICE_COUNT):
        options = ["--enrolment-token", token, "--label", f"A{index}", "--no-cues"]
        devices.append(Headset(cluster, f"A{index}", "off", options=options))
        devices[-1].start_process(waits_until_ready=False)
        if is_control:
            continue
        if index % 2:
            time.sleep(0.002 * index)
            devices[-1].kill_process()
            devices[-1].start_process(waits_until_ready=False)
        if index % 10 == 9 and index // 10 < len(CONTROLS):
            cluster.stop_node(CONTROLS[index // 10])
            cluster.start_node(CONTROLS[index // 10])

    def is_settled(device):
        texts = [event["text"] for event in device.find_events("text")]
        return device.find_events("ready") or any("already been used" in text for text in texts)

    wait_until(lambda: all(map(is_settled, devices)), 120)
    connected = {device.name for device in devices if device.find_events("ready")}
    enrolled = {row["label"] for row in cluster.get_json("device", "list") if row["enrolled"]}
    if len(enrolled) != TOKEN_COUNT or connected != enrolled:
        return f"{len(enrolled)} devices are enrolled; these differ: {connected ^ enrolled}"


run_scenario(run_test)
