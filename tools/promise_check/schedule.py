"""Fault sequences that target one promise each, and the order of all faults."""

import re
import time
import uuid
from collections.abc import Callable
from functools import partial

from .faults import DISK_STATES, WARNING_TIMEOUT_S, Faults, stop_nodes
from .headsets import Headset
from .history import (
    CHANNELS,
    DISPATCHER,
    LATE_LISTENER,
    LISTENERS,
    PRIORITY_CHANNEL,
    SIGNALLER,
    TALKERS,
    Interval,
)

ALERT_RECIPIENTS = [*LISTENERS, TALKERS[0], DISPATCHER]
# From the start of the relays; it includes each headset's reconnection backoff.
REDELIVERY_TIMEOUT_S = 5.0
START_TIMEOUT_S = 30.0


def select_only_channel(faults: Faults, talker: str) -> None:
    """Leave `talker` unmuted and talking on its only channel, `CHANNELS[0]`."""
    joins = [{"op": "join", "user": talker, "channel": channel} for channel in CHANNELS]
    faults.clients.apply_change(*joins, {"op": "unmute", "user": talker})
    faults.clients.apply_change(joins[1] | {"op": "leave"})
    faults.cluster.wait_for_recovery()
    time.sleep(0.5)
    faults.headsets[talker].send_command(f"channel {CHANNELS[0]}")
    time.sleep(0.5)


def change_talk_rights(faults: Faults) -> None:
    """Select a channel, restart, skip versions, and lose the selected channel in three ways."""
    talker, clients = TALKERS[2], faults.clients

    def move_talker(source: str, target: str) -> None:
        clients.apply_change({"op": "move", "user": talker, "from": source, "to": target})
        time.sleep(0.6)

    with clients.writer_locks[0], clients.writer_locks[1]:
        for listener, channel, other in zip(LISTENERS, CHANNELS, CHANNELS[::-1], strict=False):
            join = {"op": "join", "user": listener, "channel": other}
            clients.apply_change(join, join | {"channel": channel}, join | {"op": "leave"})
        select_only_channel(faults, talker)
        clients.apply_change({"op": "join", "user": talker, "channel": CHANNELS[1]})
        time.sleep(1)
        faults.headsets[talker].send_command(f"channel {CHANNELS[1]}")
        time.sleep(0.5)
        with faults.stop_headset(talker), faults.stop_any_relay():
            pass
        time.sleep(1)
        clients.apply_change({"op": "leave", "user": talker, "channel": CHANNELS[1]})
        time.sleep(1)
        select_only_channel(faults, talker)
        with faults.stop_headset(talker), faults.stop_any_relay():
            move_talker(CHANNELS[0], CHANNELS[1])
            clients.apply_change({"op": "join", "user": talker, "channel": CHANNELS[0]})
        time.sleep(1)
        select_only_channel(faults, talker)
        move_talker(CHANNELS[0], PRIORITY_CHANNEL)
        with faults.stop_headset(talker):
            pass
        time.sleep(1)
        faults.headsets[talker].send_command(f"channel {PRIORITY_CHANNEL}")
        time.sleep(1)
        move_talker(PRIORITY_CHANNEL, CHANNELS[0])
        select_only_channel(faults, talker)


def mute_behind_stopped_relay(faults: Faults) -> None:
    """Mute a talker, and then start it and a listener on the only relay that lacks the mute."""
    talker, clients, cluster = TALKERS[1], faults.clients, faults.cluster
    lagging_relay, *others = faults.rng.sample(cluster.relays, len(cluster.relays))
    key, mute = uuid.uuid4().hex, {"op": "mute", "user": talker}
    with clients.writer_locks[0], clients.writer_locks[1]:
        select_only_channel(faults, talker)
        with faults.stop_headset(talker):
            lagging_relay.kill_process()
            clients.run_ctl_change(key, mute)
            version = max(write.version for write in faults.history.writes if write.key == key)
            connection = cluster.create_connection(faults.rng.choice(cluster.controls))
            effect = cluster.send_request(connection, f"/v1/changes/{version}/effect")[1]
            faults.history.unconfirmed_effects.append(effect)
        clients.run_ctl_change(key, mute)
        if not any(write.is_in_effect for write in faults.history.writes if write.key == key):
            faults.history.process_failures.append(
                f"version {version} is confirmed, but not in effect"
            )
        with faults.record_audio_outage("no current relay"):
            with stop_nodes(cluster.controls + others, "intact"):
                with faults.stop_headset(talker):
                    lagging_relay.restart_process("intact")
                listener = Headset(cluster, LATE_LISTENER, faults.history)
                faults.expect_event([LATE_LISTENER], START_TIMEOUT_S, event="ready")
                listener.is_ready.wait(START_TIMEOUT_S)
                time.sleep(2)
                listener.kill_process()
            cluster.wait_for_recovery()


def acknowledge_without_controls(faults: Faults) -> None:
    """With no control node, an alert outlives its sender, and its acknowledgement the relays."""
    cluster = faults.cluster
    with stop_nodes(cluster.controls, "intact"):
        headset = Headset(cluster, SIGNALLER, faults.history)
        headset.wait_until_ready()
        with faults.stop_any_relay():
            faults.expect_event(
                ALERT_RECIPIENTS, WARNING_TIMEOUT_S, event="emergency", user=SIGNALLER
            )
            headset.send_command("emergency")
            time.sleep(WARNING_TIMEOUT_S)
        # Two listeners do not supervise each other.
        faults.expect_event(TALKERS[:1], WARNING_TIMEOUT_S, event="member_dropped", user=SIGNALLER)
        headset.kill_process()
        time.sleep(WARNING_TIMEOUT_S)
        faults.expect_event(ALERT_RECIPIENTS, WARNING_TIMEOUT_S, event="emergency_acknowledged")
        faults.headsets[DISPATCHER].send_command("acknowledge-emergency")
        time.sleep(WARNING_TIMEOUT_S)
        with faults.record_audio_outage("no relay"):
            with stop_nodes(cluster.relays, "intact"):
                time.sleep(1)
            faults.wait_for_status(is_link_up=True)
    cluster.wait_for_recovery()
    # The sender still stores the alert as open.
    headset.start_process()
    headset.wait_until_ready()
    stop_signaller(faults, headset)


def raise_emergency_without_relays(faults: Faults) -> None:
    """Only the sender's disk has the alert. One recipient then misses the acknowledgement."""
    headset = Headset(faults.cluster, SIGNALLER, faults.history)
    headset.wait_until_ready()
    with faults.record_audio_outage("no relay"):
        with stop_nodes(faults.cluster.relays, faults.rng.choice(["intact", "stale", "empty"])):
            headset.send_command("emergency")
            time.sleep(WARNING_TIMEOUT_S + 0.5)
            headset.kill_process()
            headset.start_process()
            faults.expect_event(ALERT_RECIPIENTS, REDELIVERY_TIMEOUT_S, event="emergency")
        faults.wait_for_status(is_link_up=True)
    time.sleep(WARNING_TIMEOUT_S)
    with faults.stop_headset(LISTENERS[0]), faults.stop_any_relay():
        recipients = [*ALERT_RECIPIENTS[1:], SIGNALLER]
        faults.expect_event(recipients, WARNING_TIMEOUT_S, event="emergency_acknowledged")
        faults.headsets[DISPATCHER].send_command("acknowledge-emergency")
        time.sleep(WARNING_TIMEOUT_S)
    stop_signaller(faults, headset)


def stop_signaller(faults: Faults, headset: Headset) -> None:
    """Wait until the alert has ended on each headset, and record the control group's listing."""
    faults.headsets[SIGNALLER] = headset
    time.sleep(WARNING_TIMEOUT_S)
    faults.wait_for_status(emergencies=[])
    faults.headsets.pop(SIGNALLER).process.terminate()
    headset.process.wait(10)
    faults.clients.record_alerts()


def build_faults(faults: Faults) -> dict[str, Callable[[], None]]:
    rng, talker, listener = faults.rng, TALKERS[0], LISTENERS[0]
    return {
        **{
            f"{count} of 5 controls and 1 relay {state}": partial(
                faults.fail_controls, count, state
            )
            for state in ["paused", *DISK_STATES]
            for count in (rng.randint(1, 2), rng.randint(3, 4 if state == "empty" else 5))
        },
        "5 of 5 controls and 1 relay stale": partial(faults.fail_controls, 5, "stale"),
        "5 of 5 controls and 1 relay corrupt": partial(faults.fail_controls, 5, "corrupt"),
        "some pages corrupt": faults.corrupt_some_pages,
        "revoked token": faults.use_revoked_token,
        "all relays paused": faults.repeat_lagging_mute,
        "talker paused": partial(faults.pause_headset, talker, rng.uniform(0.6, 3)),
        "listener paused": partial(faults.pause_headset, listener, rng.uniform(0.6, 3)),
        "talker killed": partial(faults.restart_headset, talker),
        "microphone stalled": partial(faults.fail_device, talker, "stalled"),
        "microphone silent": partial(faults.fail_device, talker, "silent"),
        "microphone lossy": partial(faults.fail_device, talker, "lossy"),
        "earpiece stalled": partial(faults.fail_device, listener, "stalled"),
        "earpiece lossy": partial(faults.fail_device, listener, "lossy"),
        "join with a stalled microphone": faults.join_with_stalled_microphone,
        "microphone stalled during rapid changes": faults.stall_microphone_during_rapid_changes,
        "rolling restart of the relays": faults.restart_relays_in_turn,
        "talk rights changed": partial(change_talk_rights, faults),
        "mute behind a stopped relay": partial(mute_behind_stopped_relay, faults),
        "emergency without control nodes": partial(acknowledge_without_controls, faults),
        "emergency without relays": partial(raise_emergency_without_relays, faults),
    }


def inject_faults(faults: Faults, duration_s: float, name_pattern: str, shard: slice) -> None:
    """Run `shard` of the faults that match `name_pattern`, and repeat it until `duration_s`."""
    actions, history = build_faults(faults), faults.history
    names = [name for name in actions if re.search(name_pattern, name)]
    faults.rng.shuffle(names)
    names, deadline = names[shard], time.time() + duration_s
    while len(history.faults) < len(names) or time.time() < deadline:
        name, start = names[len(history.faults) % len(names)], time.time()
        print(f"{start - history.start:6.1f} s: {name}", flush=True)
        actions[name]()
        history.faults.append(Interval(name, start, time.time()))
        time.sleep(1.5)
        faults.cluster.wait_for_recovery()
        faults.wait_for_status(lost_members=[], emergencies=[])
