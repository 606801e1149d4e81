"""What is urgent is on the first screen, in `ctl status` and in the metrics."""

import subprocess
import time
from datetime import UTC, datetime

import pytest
from faults import block_udp, fail_disk_writes
from local_cluster import QUAYVOX, REPOSITORY, pause_processes, run_cluster, wait_until
from playwright.sync_api import expect

# Measures the signal that reaches the page's audio output.
AUDIO_METER = """
const connect = AudioNode.prototype.connect;
AudioNode.prototype.connect = function (target) {
  if (target instanceof AudioDestinationNode)
    connect.call(this, window.meter ??= new AnalyserNode(this.context));
  return connect.call(this, target);
};
window.getAudioPeak = () => {
  const samples = new Float32Array(2048);
  window.meter?.getFloatTimeDomainData(samples);
  return Math.max(...samples);
};
"""


def expect_critical_problem(console, cluster, kind, subject, text):
    expect(console.attention.locator(".banner.danger", has_text=text)).to_be_in_viewport(ratio=1)
    command = [QUAYVOX, "ctl", f"--cluster={cluster.directory}/cluster.json", "status"]
    wait_until(lambda: f"CRITICAL: {text}" in subprocess.check_output(command, text=True))
    metric = f'quayvox_problem{{kind="{kind}",severity="critical",subject="{subject}"}} 1'
    assert metric in cluster.fetch_bytes("/metrics").decode()


def test_prometheus_rules():
    subprocess.run(
        ["promtool", "test", "rules", REPOSITORY / "packaging/alerts_test.yml"], check=True
    )


@pytest.mark.usefixtures("talker", "listener")
def test_headsets_blocked_from_relays(console, cluster, relays):
    text = "Headsets do not reach the relays of site-0"
    with block_udp(relays, cluster.nodes, invert_peers=True):
        expect_critical_problem(console, cluster, "headsets_unreachable", "site-0", text)
    expect(console.attention).not_to_contain_text(text)


def test_trunks_blocked_between_sites(console, cluster, relays):
    text = "No trunk carries speech from site-0 to site-1"
    with block_udp(relays[:2], relays[2:]):
        expect_critical_problem(console, cluster, "sites_disconnected", "site-0", text)
    expect(console.attention).not_to_contain_text("trunk")


def test_relay_that_cannot_write_its_disk(console, cluster, crew, relays):
    name = relays[0]["name"]
    with fail_disk_writes(relays[0]):
        cluster.run_ctl("mute", crew.talker)
        text = f"{name} at site-0 cannot write its disk"
        expect_critical_problem(console, cluster, "disk_failing", name, text)
    expect(console.attention).not_to_contain_text(text)


def test_stopped_relay_is_summarized_at_the_top(console, relays):
    console.open_page("Cluster")
    with pause_processes(relays[-1]["pid"]):
        for text in [f"{relays[-1]['name']} at site-1 is unreachable", "site-1 has no standby"]:
            expect(console.find_region("Summary").get_by_text(text)).to_be_in_viewport(ratio=1)
    expect(console.find_region("Summary")).not_to_contain_text("standby")


def test_lost_member_of_the_last_of_600_channels_is_named(console, cluster, crew, talker, listener):
    channels = [f"Berth {index}" for index in range(600)]
    # Their names precede the talker's, and fill the card.
    members = [f"Bo {crew.suffix}-{index}" for index in range(14)]
    cluster.apply_operations(
        *({"op": "add_channel", "name": name} for name in channels),
        *({"op": "add_user", "name": name} for name in members),
        *({"op": "join", "user": name, "channel": crew.channel} for name in members),
        {"op": "update_channel", "channel": crew.channel, "safety_critical": True},
    )
    expect(console.find_region(crew.channel)).to_contain_text("2 of 16 online")
    console.search_board("")
    talker.process.kill()
    expect(console.page.get_by_text(f"{crew.talker}: offline since")).to_be_in_viewport(ratio=1)
    console.page.reload()
    expect(console.page.get_by_text(f"{crew.talker}: offline since")).to_be_in_viewport(ratio=1)
    console.click_button(f"{crew.channel} is at risk")
    expect(console.find_member(crew.channel, crew.talker)).to_be_in_viewport()
    cluster.apply_operations(*({"op": "remove_channel", "channel": name} for name in channels))


def test_schedule_that_did_not_apply_is_on_the_board(console, cluster, crew):
    due_time = datetime.fromtimestamp(time.time() + 5, UTC).isoformat()
    operations = [{"op": "join", "user": crew.talker, "channel": crew.other_channel}]
    body = {"at": due_time, "description": "Night shift", "operations": operations}
    cluster.call_api("/v1/schedules", body)
    cluster.run_ctl("channel", "remove", crew.other_channel)
    expect(console.attention.get_by_role("link", name="Night shift")).to_be_in_viewport(ratio=1)


def test_emergency_tone_sounds_until_acknowledged(console, crew, talker):
    def read_peak(duration_s):
        deadline, peak = time.monotonic() + duration_s, 0
        while time.monotonic() < deadline:
            peak = max(peak, console.page.evaluate("getAudioPeak()"))
        return peak

    console.page.evaluate(f"() => {{ {AUDIO_METER} }}")
    console.open_page("Audit")
    assert read_peak(1.2) == 0
    talker.send_command("emergency")
    wait_until(lambda: read_peak(0.2) > 0.5)
    console.click_button("Acknowledge")
    wait_until(lambda: read_peak(1.5) == 0)
    expect(console.find_region("Emergencies").get_by_role("row", name=crew.talker)).to_contain_text(
        "admin"
    )


def test_repeated_presses_are_one_row_that_follows_the_sender(console, cluster, crew, talker):
    row = console.page.get_by_role("alert")
    talker.send_command("emergency")
    expect(row).to_contain_text(crew.channel)
    cluster.run_ctl("move", crew.talker, f"--from={crew.channel}", f"--to={crew.other_channel}")
    wait_until(lambda: talker.send_command("emergency") or "pressed" in row.inner_text())
    expect(row).to_contain_text(crew.other_channel)
    expect(row).to_have_count(1)


@pytest.mark.usefixtures("safety_channel_in_use")
def test_loss_of_a_whole_crew_is_shown(console, crew, talker, listener):
    with pause_processes(talker.process.pid, listener.process.pid):
        for name in [crew.talker, crew.listener]:
            expect(console.attention.get_by_text(f"{name}: offline")).to_be_in_viewport()


def test_safety_critical_channel_with_over_32_headsets_is_marked(browser, tmp_path):
    with (
        run_cluster(tmp_path / "cluster", "--sites=2", "--demo") as cluster,
        browser.new_page(ignore_https_errors=True) as page,
    ):
        names = [user["name"] for user in cluster.run_ctl("user", "list") if user["headsets"]]
        cluster.apply_operations(
            {"op": "add_channel", "name": "All cranes", "safety_critical": True},
            *({"op": "join", "user": name, "channel": "All cranes"} for name in names[:33]),
        )
        page.goto(f"{cluster.url}/#token={cluster.token}")
        expect(page.get_by_role("region", name="All cranes")).to_contain_text("Not supervised")


def test_a_page_with_throttled_timers_fails_over_and_sounds(console, cluster, crew, talker):
    console.reload_with_throttled_timers()
    expect(console.connection).to_have_text("Live")
    console.page.evaluate(f"() => {{ {AUDIO_METER} }}")
    console.open_page("Cluster")
    with pause_processes(cluster.control_nodes[0]["pid"]):
        talker.send_command("emergency")
        expect(console.page).to_have_title(f"EMERGENCY: {crew.talker}")
        wait_until(lambda: console.page.evaluate("getAudioPeak()") > 0.5)


def test_an_acknowledged_row_holds_one_acknowledgement(console, crew, talker):
    row = console.page.locator(".alerts .banner", has_text=f"{crew.talker}: acknowledged")
    for count in [1, 2]:
        talker.send_command("emergency")
        console.click_button("Acknowledge")
        wait_until(lambda count=count: len(talker.find_events("emergency_acknowledged")) == count)
        # The headset can learn it first, while the page still has the previous alert's button.
        expect(console.page.get_by_role("button", name="Acknowledge", exact=True)).to_have_count(0)
    assert "pressed 2 times" not in row.inner_text()


def test_an_emergency_keeps_the_channel_where_it_was_raised(console, cluster, crew, talker):
    row = console.page.locator(".alerts .banner:has(time)", has_text=crew.talker)
    talker.send_command("emergency")
    row.wait_for()
    cluster.run_ctl("move", crew.talker, f"--from={crew.channel}", f"--to={crew.other_channel}")
    expect(console.find_member(crew.other_channel, crew.talker)).to_be_visible()
    assert crew.channel in row.inner_text()
    console.click_button("Acknowledge")
    assert crew.channel in row.filter(has_text="acknowledged by").inner_text()
