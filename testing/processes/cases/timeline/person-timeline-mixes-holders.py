"""Anna and then Bea hold the pooled device D1. Each hears Bo and talks; Anna raises an emergency.
Anna is then removed, and a backup is restored. Each one's timeline must have only her own part.

--control omits the removal and the restore."""

import time

from testbed import ONE_SITE, format_time, run_scenario, select_events, wait_until


def run_case(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    for channel in ("Crane", "Yard"):
        cluster.run_ctl("channel", "add", channel, "--recorded")
    cluster.add_member("Bo", "Crane")
    for name, number in [("Anna", "71"), ("Bea", "72")]:
        cluster.run_ctl("user", "add", name, "--number", number, "--badge", f"12345678{number}")
        cluster.run_ctl("join", name, "Crane")
    cluster.run_ctl("join", "Anna", "Yard", "--listen-only")
    cluster.run_ctl("device", "add", "D1")
    cluster.run_ctl("device", "credentials", "D1", "--output", "D1.json")
    device = cluster.start_headset("D1", frequency_hz=700)
    bo = cluster.start_headset("Bo", frequency_hz=500)
    from_s = time.time()
    for name, number in [("Anna", "71"), ("Bea", "72")]:
        device.run_command(f"sign-in 12345678{number}")
        assert wait_until(lambda name=name: cluster.get_json("device", "list")[0]["holder"] == name)
        time.sleep(1.5)
        bo.talk(1)
        time.sleep(0.5)
        device.talk(1)
        if name == "Anna":
            device.run_command("emergency")
            assert wait_until(lambda: cluster.get_json("alert", "list"))
            time.sleep(1)
            cluster.run_ctl("alert", "acknowledge", cluster.get_json("alert", "list")[0]["id"])
            time.sleep(0.5)
            cluster.run_ctl("device", "sign-out", "D1")
    if not is_control:
        cluster.run_ctl("user", "remove", "Anna", "--confirm")
        cluster.run_ctl("backup", "--output", "backup")
        cluster.run_ctl("restore", "backup", "--confirm")

    def summarize_timeline(number):
        times = ["--from", format_time(from_s), "--until", format_time(time.time())]
        timeline = cluster.get_json("recording", "timeline", "--user", number, *times)
        bursts = select_events(timeline, "burst")
        heard = {
            burst["user"]
            for burst in bursts
            if [
                (own["user"], bool(own["played_frame_count"]))
                for own in burst["burst"]["listeners"]
            ]
            == [(timeline["user"], True)]
        }
        changes = " ".join(event["text"] for event in select_events(timeline, "route_change"))
        return (
            heard,
            {"emergency" in burst["text"] for burst in bursts if burst["user"] == timeline["user"]},
            len(select_events(timeline, "emergency")),
            [
                changes.count(text)
                for text in ("signed in on D1", "signed out of D1", "was removed")
            ],
        )

    expected = [
        ({"Bo"}, {False, True}, 1, [1, 1, int(not is_control)]),
        ({"Bo"}, {False}, 0, [1, 0, 0]),
    ]

    def summarize_timelines():
        return [summarize_timeline(number) for number in ("71", "72")]

    is_correct = wait_until(lambda: summarize_timelines() == expected, 20)
    return not is_correct and f"expected {expected}, got {summarize_timelines()}"


run_scenario(run_case)
