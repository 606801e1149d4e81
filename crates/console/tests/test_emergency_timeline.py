"""A timeline says that emergency speech has no audio."""

import io
import time
import zipfile
from datetime import UTC, datetime
from urllib.parse import urlencode

from local_cluster import wait_until
from playwright.sync_api import expect
from test_incidents import show_timeline


def test_emergency_speech_is_marked_as_not_recorded(console, cluster, crew, talker, listener):
    cluster.run_ctl("channel", "update", crew.channel, "--recorded=true")
    start, end = (datetime.fromtimestamp(time.time() + delay_s, UTC) for delay_s in [0, 600])
    query = {"channel": crew.channel, "from": start.isoformat(), "until": end.isoformat()}
    talker.send_command("emergency")
    wait_until(lambda: listener.find_events("talker_started"))

    def find_texts():
        events = cluster.call_api(f"/v1/timeline?{urlencode(query)}")["events"]
        texts = {event["kind"]: event["text"] for event in events}
        return {"burst", "emergency"} <= texts.keys() and texts

    texts = wait_until(find_texts)
    for kind in ["burst", "emergency"]:
        assert "speech is not recorded" in texts[kind]
    timeline = show_timeline(console, crew.channel)
    expect(timeline).to_contain_text("speech is not recorded")
    with zipfile.ZipFile(io.BytesIO(console.download_file("Export incident"))) as archive:
        assert b"speech is not recorded" in archive.read("timeline.csv")
