"""The delay of sound devices, as load-test headsets report it."""

import subprocess

from local_cluster import QUAYVOX, run_process, wait_until
from playwright.sync_api import expect

SCENARIO = """
name = "slow-devices"
duration_s = 300
cluster = { sites = 2, relays_per_site = 2, control_nodes = 3 }

[population]
enrolled_users = 4
online_users = 4
device_delay_ms = 15
slow_devices = { user_percent = 50, microphone_delay_ms = 21, earpiece_delay_ms = 42 }

[[channel_groups]]
name = "slow"
channel_count = 1
member_count = 4
active_talkers = 1
spurt_median_s = 3
spurt_p99_s = 8
"""


def test_devices_that_cannot_meet_the_deadline_are_listed_first(console, cluster, tmp_path):
    def get_devices():
        return cluster.run_ctl("quality")["sound_devices"]

    scenario_path = tmp_path / "scenario.toml"
    scenario_path.write_text(SCENARIO)
    cluster_option = f"--cluster={cluster.directory / 'cluster.json'}"
    with run_process(QUAYVOX, "loadtest", scenario_path, cluster_option):
        wait_until(lambda: len(get_devices()["slowest"]) == 4)
        devices = get_devices()
        assert [headset["too_slow"] for headset in devices["slowest"]] == [True, True, False, False]
        delays_ms = [headset["device_delay_ms"] for headset in devices["slowest"]]
        assert delays_ms[1] >= 63 and delays_ms[3] >= 15
        summary = f"2 of {devices['headset_count']} headsets cannot meet 60 ms"
        text = subprocess.check_output([QUAYVOX, "ctl", cluster_option, "quality"], text=True)
        assert summary in text and text.index("never") < text.index("with spare airtime")

        console.open_page("Cluster")
        expect(console.page.locator(".sound-devices")).to_contain_text(summary)
        verdicts = ["Never", "Never", "With spare airtime", "With spare airtime"]
        expect(console.page.locator(".sound-devices tbody tr")).to_contain_text(verdicts)
