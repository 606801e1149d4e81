"""`status` and `call_changed` say where the talk button goes. Dora's second headset takes a call
that her first one answered; with `--control`, it answers the ringing call itself."""

from testbed import run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1", "Gang 2"])
    desk = cluster.create_personal_headset("Dora", ["Gang 2"], ["--badge", "D1"]).start_process()
    anna = cluster.create_personal_headset("Anna", ["Gang 1"]).start_process()
    pooled = cluster.create_pooled_headset("A17").start_process()
    pooled.sign_in("D1")
    anna.run_command("call Dora")
    for headset in (desk, pooled):
        assert headset.wait_for_event("call_changed", state="ringing"), "the call does not ring"
    if not is_control:
        desk.run_command("answer")
        assert pooled.wait_for_event("call_changed", state="active"), "the call is not answered"
    pooled.run_command("answer")
    start_index = len(anna.events)
    pooled.run_command("press")
    assert anna.wait_for_event("talker_started", start_index=start_index, channel="private call"), (
        "Anna does not hear A17"
    )
    if not wait_until(lambda: pooled.get_status()["call"]["has_talk_button"], 5):
        return (
            f"A17 talks to the call, but its status has call {pooled.get_status()['call']} and"
            f" selected channels {pooled.get_selected_channels()}"
        )


run_scenario(run_test)
