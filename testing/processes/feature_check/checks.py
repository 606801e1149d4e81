"""Each check yields a message for each violation. Each mutation must add one."""

import copy
import re
from itertools import pairwise, product

from testbed import HOST_LOAD_PROBLEMS, format_time, parse_time

from .history import (
    CREW_TALKERS,
    EMPTY_DISK_FAULT,
    ESCALATION_TIMEOUT_S,
    EVACUATED_HEADSETS,
    FIXED_ROUTES,
    FULL_ROLLBACK_FAULT,
    Change,
    Interval,
)

# The output pipe, and the time of its reader.
DETECTION_DELAY_S = 0.3
# A sweep of the evacuation's tone passes a talker's frequency in less time.
MIN_SPEECH_S = 0.6
MAX_GAP_S = 1
START_TIMEOUT_S = 1
MAX_TIME_ERROR_S = 1.5
DELIVERY_TIMEOUT_S = 3
# From the start of the relays, or the end of a cut. It includes the reconnection backoff.
RECONNECTION_TIMEOUT_S = 5
# An event's time is rounded down.
TIME_RESOLUTION_S = 0.002

MUTATIONS = {}


def mutate_with(mutation):
    """Registers a check, with a function that corrupts a history in place."""

    def register_check(check):
        MUTATIONS[check] = mutation
        return check

    return register_check


def sum_overlaps(intervals, start, end):
    return sum(max(0, min(end, item.end) - max(start, item.start)) for item in intervals)


def describe_time(history, time):
    faults = [fault for fault in history.faults if fault.start <= time]
    context = f", {time - faults[-1].start:.1f} s after {faults[-1].name!r}" if faults else ""
    return f"{time - history.start:.1f} s{context}"


def compute_deadline(history, start, outages):
    deadline = start + DELIVERY_TIMEOUT_S
    for outage in outages:
        if outage.start < deadline and start < outage.end + RECONNECTION_TIMEOUT_S:
            deadline = max(deadline, outage.end + RECONNECTION_TIMEOUT_S)
    return deadline + sum_overlaps(history.scheduler_stalls, start, deadline + 1)


def list_event_times(history, headset, kind, start, end):
    events = (event for event in history.events[headset] if event["event"] == kind)
    return [event["time"] for event in events if start - TIME_RESOLUTION_S <= event["time"] < end]


def remove_events(history, headset, kind):
    history.events[headset] = [item for item in history.events[headset] if item["event"] != kind]


def add_event(history, headset, kind, time, **fields):
    history.events[headset].append({"event": kind, "time": time, **fields})


def pair_with_next_start(history, items):
    return zip(items, [*(item.start for item in items[1:]), history.end], strict=False)


def describe_differences(history, listings):
    previous = {}
    for listing in listings:
        expected, actual = listing.expected, listing.actual
        differences = {
            key: (expected.get(key), actual.get(key))
            for key in sorted(expected.keys() | actual.keys())
            if expected.get(key) != actual.get(key)
        }
        if differences and differences != previous:
            time, sample = describe_time(history, listing.time), list(differences.items())[:3]
            yield f"{listing.step} at {time}: {len(differences)} of (expected, actual) {sample}"
        previous = differences


@mutate_with(lambda history: history.route_listings[-1].actual.pop("3"))
def check_routes(history):
    """Syncs, rosters, schedules, renames, undos, sign-ins and restores have their results."""
    yield from describe_differences(history, history.route_listings)


@mutate_with(lambda history: history.record_listings[-1].actual.update(token=["revoked"]))
def check_records(history):
    """No acknowledged account, token or schedule is lost, and no removed one returns."""
    yield from describe_differences(history, history.record_listings)


@mutate_with(lambda history: history.changes.append(Change("other", 1, history.end, history.end)))
def check_versions(history):
    """One client's changes get increasing versions, and a retry gets its first one."""
    for earlier, later in pairwise(history.changes):
        is_retry = earlier.key == later.key
        if later.version != earlier.version if is_retry else later.version <= earlier.version:
            yield f"{later} follows {earlier} at {describe_time(history, later.end)}"


def remove_routes(history):
    for period in history.stable_periods:
        period.routes = dict.fromkeys(period.routes, [])


@mutate_with(remove_routes)
def check_unrouted_audio(history):
    for period in history.stable_periods:
        start = period.start + DETECTION_DELAY_S
        start += sum_overlaps(history.scheduler_stalls, period.start - 1, start + 1)
        for listener, talkers in period.routes.items():
            for talker in CREW_TALKERS.keys() - talkers:
                tones = history.audio[listener][talker]
                durations_s = (sum_overlaps([tone], start, period.end) for tone in tones)
                events = history.events[listener]
                if max(durations_s, default=0) > MIN_SPEECH_S or any(
                    event["event"] == "talker_started" and event["talker"] == talker
                    for event in events
                    if start < event["time"] < period.end
                ):
                    time = describe_time(history, start)
                    yield f"{listener} played {talker} after {period.step} at {time}"


def collect_gaps(history):
    """Yields the silences of each route. An outage restarts a silence at its end."""
    routes = [(*route, history.start, history.end) for route in FIXED_ROUTES]
    for period in history.stable_periods:
        for listener, talkers in period.routes.items():
            routes += [(talker, listener, period.start, period.end) for talker in talkers]
    for talker, listener, start, end in routes:
        covered = history.audio[listener][talker] + [
            Interval(outage.start, outage.end + RECONNECTION_TIMEOUT_S)
            for outage in history.relay_outages
        ]
        covered += history.bridge_outages * (talker == "Caller")
        # The microphone of an emergency's sender is open to other listeners.
        covered += [
            Interval(item.start, item.end + DELIVERY_TIMEOUT_S)
            for item in history.emergencies
            if item.sender == talker
        ]
        for item in sorted([*covered, Interval(end, end)], key=lambda item: item.start):
            if start < item.start <= end:
                yield Interval(start, item.start, f"{talker} to {listener}")
            start = max(start, item.end)


@mutate_with(lambda history: history.audio["Signaller"].update(Driver=[]))
def check_audio_gaps(history):
    for gap in collect_gaps(history):
        duration_s = gap.end - gap.start
        if duration_s - sum_overlaps(history.scheduler_stalls, gap.start, gap.end) > MAX_GAP_S:
            time = describe_time(history, gap.start)
            yield f"{gap.name}: silent for {duration_s:.2f} s at {time}"


@mutate_with(lambda history: add_event(history, "Driver", "member_dropped", history.start))
def check_lift_alarms(history):
    """The lift alarms within 2 s of the loss of every relay, and at no other time."""
    for name in ("Driver", "Signaller"):
        times = [
            event["time"]
            for event in history.events[name]
            if event["event"] == "member_dropped" or event.get("cue") == "link_lost"
            if history.start <= event["time"]
        ]
        for outage in history.relay_outages:
            deadline = outage.start + 2
            deadline += sum_overlaps(history.scheduler_stalls, outage.start, deadline + 1)
            if not any(outage.start < time < deadline for time in times):
                yield f"{name} has no alarm at {describe_time(history, outage.start)}"
        for time in times:
            has_outage = sum_overlaps(history.relay_outages, time - RECONNECTION_TIMEOUT_S, time)
            if not has_outage and sum_overlaps(history.scheduler_stalls, time - 2, time) < 0.3:
                yield f"{name} has a false alarm at {describe_time(history, time)}"


@mutate_with(lambda history: remove_events(history, "Lorry (guest)", "evacuation_started"))
def check_evacuation_start(history):
    for evacuation in history.evacuations:
        deadline = compute_deadline(history, evacuation.ordered_at, history.relay_outages)
        for name in EVACUATED_HEADSETS:
            if not list_event_times(
                history, name, "evacuation_started", evacuation.start, deadline
            ):
                yield f"{name} missed the evacuation at {describe_time(history, evacuation.start)}"


@mutate_with(
    lambda history: add_event(history, "Day", "evacuation_started", history.end - 0.1),
)
def check_evacuation_end(history):
    """Only the all-clear ends an evacuation, and it does not start again."""
    for evacuation, next_start in pair_with_next_start(history, history.evacuations):
        time = describe_time(history, evacuation.end)
        deadline = compute_deadline(history, evacuation.ended_at, [])
        for name in EVACUATED_HEADSETS:
            if list_event_times(
                history, name, "evacuation_ended", evacuation.start, evacuation.end
            ):
                yield f"{name} ended the evacuation before the all-clear at {time}"
            if not list_event_times(history, name, "evacuation_ended", evacuation.end, deadline):
                yield f"{name} missed the all-clear at {time}"
            if list_event_times(history, name, "evacuation_started", deadline, next_start):
                yield f"{name} sounded the evacuation after the all-clear at {time}"


def silence_restarter(history):
    remove_events(history, "Restarter", "evacuation_started")
    history.restarts.append(Interval(history.start, history.end))


@mutate_with(silence_restarter)
def check_evacuation_after_restart(history):
    for run, evacuation in product(history.restarts, history.evacuations):
        start = max(run.start, evacuation.ordered_at)
        deadline = compute_deadline(history, start + START_TIMEOUT_S, history.relay_outages)
        since = max(run.start, evacuation.start)
        if deadline < min(run.end, evacuation.end):
            if not list_event_times(history, "Restarter", "evacuation_started", since, deadline):
                yield f"the restarted headset is silent at {describe_time(history, start)}"


def list_confirmed(roll_call):
    return sorted(entry["number"] or entry["name"] for entry in roll_call["confirmed"])


@mutate_with(lambda history: history.evacuations[0].confirmations.append("Anna"))
def check_roll_calls(history):
    """A roll call has exactly the confirmations that were made, and each device at the site."""
    for evacuation in history.evacuations:
        status, time = evacuation.roll_call, describe_time(history, evacuation.end)
        if list_confirmed(status) != sorted(evacuation.confirmations):
            yield f"at {time}, {list_confirmed(status)} confirmed, not {evacuation.confirmations}"
        entries = status["confirmed"] + status["unconfirmed"]
        reached = [entry["name"] for entry in entries if entry["state"] != "not_reached"]
        if len(reached) < len(EVACUATED_HEADSETS):
            yield f"at {time}, the roll call shows only {reached} as reached"


@mutate_with(lambda history: history.audio["Radio"].update(Message=[]))
def check_radio_evacuation(history):
    """The radio transmits the stored message in each evacuation, and in no other period."""
    tones = [item for item in history.audio["Radio"]["Message"] if item.end > item.start + 0.2]
    for evacuation, next_start in pair_with_next_start(history, history.evacuations):
        deadline = compute_deadline(history, evacuation.ended_at, [])
        if not sum_overlaps(tones, evacuation.start, deadline):
            outages = history.relay_outages + history.bridge_outages
            if not sum_overlaps(outages, evacuation.start, deadline):
                yield f"the radio missed the message at {describe_time(history, evacuation.start)}"
        if sum_overlaps(tones, deadline, next_start):
            yield f"the radio sent the message at {describe_time(history, deadline)}"


@mutate_with(lambda history: remove_events(history, "Dora", "emergency"))
def check_emergency_delivery(history):
    """North's dispatcher gets each emergency, south's its escalation, and a guest only its own."""
    for emergency, next_start in pair_with_next_start(history, history.emergencies):
        start, time = emergency.start, describe_time(history, emergency.start)
        outages = history.relay_outages
        deadlines = {
            "Dora": compute_deadline(history, start, outages),
            "Sam": compute_deadline(
                history, start + ESCALATION_TIMEOUT_S, outages + history.site_cuts
            ),
        }
        for name, deadline in deadlines.items():
            is_due = name == "Dora" or deadline < emergency.end
            if is_due and not list_event_times(history, name, "emergency", start, deadline):
                yield f"{name} missed the emergency of {emergency.sender} at {time}"
        for name in {"Lorry (guest)", "Mate (guest)"} - {emergency.sender}:
            if list_event_times(history, name, "emergency", start, next_start):
                yield f"{name} got the emergency of {emergency.sender} at {time}"


@mutate_with(lambda history: remove_events(history, "Dora", "emergency_acknowledged"))
def check_emergency_end(history):
    """It ends once on each headset that got it and is not revoked, and not before its time."""
    for emergency, next_start in pair_with_next_start(history, history.emergencies):
        for name in [*EVACUATED_HEADSETS, "Sam"]:
            starts, ends = (
                list_event_times(history, name, kind, emergency.start, next_start)
                for kind in ("emergency", "emergency_acknowledged")
            )
            is_valid = len(ends) == 1 and ends[0] >= emergency.end - TIME_RESOLUTION_S
            if starts and not (is_valid and max(starts) <= ends[0]):
                times = [[round(time - emergency.end, 2) for time in row] for row in (starts, ends)]
                time = describe_time(history, emergency.end)
                yield f"{name}: starts and ends {times} from the acknowledgement at {time}"


@mutate_with(lambda history: history.alerts.pop())
def check_final_records(history):
    """Each emergency and evacuation stays on record, through the later rollbacks and restores."""
    closed_count = sum(bool(item["acknowledged_by"]) and item["logged"] for item in history.alerts)
    if not len(history.emergencies) == closed_count == len(history.alerts):
        yield f"{len(history.emergencies)} emergencies have the records {history.alerts}"
    alerts = sorted(history.alerts, key=lambda alert: alert["raised_at"])
    for emergency, alert in zip(history.emergencies, alerts, strict=False):
        if abs(parse_time(alert["raised_at"]) - emergency.start) > MAX_TIME_ERROR_S:
            yield f"{alert} was raised at {format_time(emergency.start)}"
        has_escalated = list_event_times(
            history, "Sam", "emergency", emergency.start, emergency.end
        )
        if has_escalated and not alert["escalated"]:
            yield f"{alert} is not listed as escalated"
    final_roll_calls = {item["evacuation"]["id"]: item for item in history.roll_calls}
    # The documented limit: an entry is lost with its relay's disk and every control disk.
    starts = {fault.name: fault.start for fault in history.faults}
    emptied_at = starts.get(EMPTY_DISK_FAULT, 0)
    lost_before = emptied_at if emptied_at < starts.get(FULL_ROLLBACK_FAULT, 0) else 0
    for evacuation in (item for item in history.evacuations if item.start > lost_before):
        final = final_roll_calls.get((evacuation.roll_call["evacuation"] or {}).get("id"))
        if not final or list_confirmed(final) != list_confirmed(evacuation.roll_call):
            time, confirmed = (
                describe_time(history, evacuation.end),
                final and list_confirmed(final),
            )
            yield f"the roll call at {time} ends as {confirmed}, not {evacuation.confirmations}"


def list_webhooks(history):
    """Returns the events in the order of their first arrivals, without duplicates."""
    return list({event["id"]: event for event in history.webhook_events}.values())


def remove_escalations(history):
    events = history.webhook_events
    history.webhook_events = [item for item in events if item["kind"] != "emergency_escalated"]


@mutate_with(remove_escalations)
def check_webhooks(history):
    """Each subject's events first arrive in their order, and each has one id."""
    kinds = {}
    for event in list_webhooks(history):
        if subject := event.get("emergency") or event.get("evacuation"):
            kinds.setdefault(subject["id"], []).append(event["kind"].split("_")[1])
    expected = {
        item["id"]: ["raised", *["escalated"] * item["escalated"], "acknowledged"]
        for item in history.alerts
    }
    for evacuation in history.evacuations:
        expected[(evacuation.roll_call["evacuation"] or {}).get("id")] = ["started", "ended"]
    for subject_id, expected_kinds in expected.items():
        if kinds.get(subject_id) != expected_kinds:
            yield f"{subject_id} has the events {kinds.get(subject_id)}, not {expected_kinds}"


@mutate_with(lambda history: history.status_listings[-1].actual.pop("Restarter"))
def check_statuses(history):
    """No evacuation, emergency or alarm outlasts its round."""
    yield from describe_differences(history, history.status_listings)


@mutate_with(lambda history: history.administration_records.clear())
def check_evacuation_audit(history):
    # Two relays may each sign a headset's order, and a rollback can then log both.
    summaries = {record["summary"] for record in history.administration_records}
    verbs = [summary.split()[0] for summary in summaries if summary.split()[1] == "evacuation"]
    started_count = sum(item["kind"] == "evacuation_started" for item in list_webhooks(history))
    if not verbs.count("start") == verbs.count("end") == started_count:
        yield f"{started_count} evacuations have the audit records {verbs}"


def is_expected_problem(problem):
    """A rollback may lose the administration records that no version has followed."""
    pattern = r"and lost (the newest administration records(; )?)+\. "
    return problem["kind"] in HOST_LOAD_PROBLEMS or re.search(pattern, problem["message"])


@mutate_with(lambda history: history.problems.append({"kind": "data_lost", "message": "a token"}))
def check_final_status(history):
    yield from (str(problem) for problem in history.problems if not is_expected_problem(problem))


@mutate_with(lambda history: history.failures.append("a process exited"))
def check_processes(history):
    yield from history.failures


def report_results(history):
    """Returns the checks that have a violation, or that miss their mutation."""
    failures = []
    for check, mutation in MUTATIONS.items():
        violations, mutated_history = list(check(history)), copy.deepcopy(history)
        mutation(mutated_history)
        is_detected = bool(set(check(mutated_history)) - set(violations))
        print(f"{check.__name__}: {len(violations)} violations; detects mutation: {is_detected}")
        for violation in violations[:12]:
            print(f"    {violation[:600]}")
        if violations or not is_detected:
            failures.append(check.__name__)
    return failures
