"""A pooled cabin unit with `--channel` selects that channel for each holder. `--control` omits
the first holder."""

import time

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1", "Gang 2"])
    cluster.run_ctl("channel", "add", "Crane 7")
    for name in ["Ben", "Cara"]:
        cluster.add_user(name, ["Gang 1", "Crane 7"], ["--badge", name])
    gang = cluster.create_personal_headset("Lasher", ["Gang 1"]).start_process()
    cabin = cluster.create_pooled_headset("A17", options=["--channel", "Crane 7"]).start_process()
    for badge in ["Cara"] if is_control else ["Ben", "Cara"]:
        cabin.sign_in(badge)
        time.sleep(1)
    cabin.send_burst()
    before = cabin.get_selected_channels()
    cabin.kill_process()
    after = cabin.start_process().get_selected_channels()
    if gang.find_events("talker_started", talker="Cara") or before != after:
        return (
            f"with --channel 'Crane 7', Cara talks on {before}, and after a battery swap on {after}"
        )


run_scenario(run_test)
