"""A recorded crew's timeline has the audio of its emergencies."""

import io
import time
import zipfile
from datetime import UTC, datetime
from urllib.parse import urlencode

from local_cluster import wait_until
from playwright.sync_api import expect
from test_incidents import show_timeline


def test_emergency_speech_of_a_recorded_crew_is_recorded(console, cluster, crew, talker, listener):
    cluster.run_ctl("channel", "update", crew.channel, "--recorded=true")
    start, end = (datetime.fromtimestamp(time.time() + delay_s, UTC) for delay_s in [0, 600])
    query = {"channel": crew.channel, "from": start.isoformat(), "until": end.isoformat()}
    talker.send_command("emergency")
    wait_until(lambda: listener.find_events("talker_started"))

    def find_events():
        events = cluster.call_api(f"/v1/timeline?{urlencode(query)}")["events"]
        by_kind = {event["kind"]: event for event in events}
        return {"burst", "emergency"} <= by_kind.keys() and by_kind

    assert wait_until(find_events)["burst"]["burst"]["has_audio"]
    expect(console.page.get_by_role("alert").filter(has_text="EMERGENCY:")).to_contain_text(
        "or earlier"
    )
    timeline = show_timeline(console, crew.channel)
    expect(timeline).to_contain_text("in the emergency of")
    with zipfile.ZipFile(io.BytesIO(console.download_file("Export incident"))) as archive:
        assert b"lacks emergency speech" not in archive.read("timeline.csv")
        assert sum(name.endswith(".wav") for name in archive.namelist()) >= 2
