"""Anna raises an emergency out of coverage, and Ben one 5 s later, which Dora answers. Anna's then
arrives and sounds. Dora's next `answer` must take it. --control has Anna press after Ben."""

import time

from testbed import run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1", "Gang 2"])
    anna = cluster.create_personal_headset("Anna", ["Gang 1"]).start_process()
    ben = cluster.create_personal_headset("Ben", ["Gang 2"]).start_process()
    dora = cluster.create_personal_headset("Dora", [], ["--dispatcher"]).start_process()
    anna.set_link(False)
    for sender in (ben, anna) if is_control else (anna, ben):
        sender.run_command("emergency")
        time.sleep(5)
    assert dora.wait_for_event("emergency", user="Ben"), "Dora lacks Ben's alert"
    dora.run_command("answer")
    anna.set_link(True)
    assert wait_until(
        lambda: sum(bool(row["emergency_of"]) for row in dora.get_status()["channels"]) == 2, 15
    ), "Dora lacks Anna's emergency channel"
    assert dora.wait_for_event("emergency", user="Anna"), "Dora lacks Anna's alert"
    # Her reaction time. An `answer` within milliseconds takes the right emergency.
    time.sleep(1)
    dora.run_command("answer")
    if not wait_until(lambda: dora.get_selected_channels() == ["emergency of Anna"], 3):
        return f"Anna's emergency just sounded, but Dora talks to {dora.get_selected_channels()}"


run_scenario(run_test)
