"""Four people talk in recorded channels. Afterwards Vessel is removed, Gate takes the name Crane,
and Rail leaves its patch with Yard. Then 64 MiB of unrelated changes pass through the audit log.
The recordings are minutes old, so each export must still have the same talker.

--control omits the unrelated changes."""

import time

from testbed import find_tone_intervals, run_scenario, wait_until
from testbed.audit_log import fill_audit_log

TALKERS = {
    "Anna": ("Crane", 500),
    "Bo": ("Gate", 900),
    "Cy": ("Vessel", 1400),
    "Di": ("Rail", 2000),
}
EXPECTED = {"Crane": ["Anna"], "Gate": ["Bo"], "Vessel": ["Cy"], "Yard": ["Di"]}


def list_talkers(cluster, channel, from_s, until_s):
    """Returns the names of the talkers in the export, or the error message."""
    try:
        _, path = cluster.export_recording(channel, from_s, until_s)
    except AssertionError as error:
        return str(error).split("error: ")[-1].strip()
    return [
        name
        for name, (_, frequency_hz) in TALKERS.items()
        if any(end - start > 0.3 for start, end in find_tone_intervals(path, frequency_hz, 1500))
    ]


def run_case(cluster, is_control):
    cluster.start_sites({"north": ["control-1", "relay-1", "relay-2", "recorder-1", "recorder-2"]})
    for channel in EXPECTED:
        cluster.run_ctl("channel", "add", channel, "--recorded")
    cluster.run_ctl("channel", "add", "Rail")
    cluster.run_ctl("patch", "add", "Rail", "Yard")
    headsets = []
    for name, (channel, frequency_hz) in TALKERS.items():
        cluster.add_member(name, channel)
        headsets.append(cluster.start_headset(name, frequency_hz=frequency_hz))
    time.sleep(3)
    from_s = time.time() - 1
    for headset in headsets:
        headset.talk(1.5)
    time.sleep(2)
    until_s = time.time()
    cluster.run_ctl("channel", "remove", "Vessel")
    cluster.run_ctl("channel", "update", "Crane", "--name", "Old crane")
    cluster.run_ctl("channel", "update", "Gate", "--name", "Crane")
    cluster.run_ctl("patch", "remove", "Rail")

    def export_channels():
        return {name: list_talkers(cluster, name, from_s, until_s) for name in EXPECTED}

    assert wait_until(lambda: export_channels() == EXPECTED), export_channels()
    if not is_control:
        fill_audit_log(cluster)
    actual = export_channels()
    return actual != EXPECTED and f"expected {EXPECTED}, got {actual}"


run_scenario(run_case)
