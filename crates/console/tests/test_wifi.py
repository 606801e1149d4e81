"""Access points, power save and lost links, as load-test headsets report them."""

import subprocess
from pathlib import Path

from console_page import Console
from local_cluster import QUAYVOX, Cluster, run_process, wait_until
from playwright.sync_api import expect

SCENARIO = """
name = "dozing"
duration_s = 300
cluster = { sites = 2, relays_per_site = 2, control_nodes = 3 }
population = { enrolled_users = 8, online_users = 8 }
network.access_points = { headsets_per_access_point = 4, power_save_timeout_ms = 100 }
network.cellular = { loss_percent = 100 }

[[channel_groups]]
name = "dozing"
channel_count = 2
member_count = 8
active_talkers = 2
spurt_median_s = 3
spurt_p99_s = 8

[[events]]
at_s = 0
action = "set_network"
link = "wifi"
site = 1
loss_percent = 25
loss_burst_ms = 60
for_s = 290
"""


def test_worst_access_point_power_save_and_lost_link_are_shown(
    console: Console, cluster: Cluster, tmp_path: Path
) -> None:
    def has_expected_ranking() -> bool:
        points = cluster.run_ctl("quality")["access_points"]
        sites = [point["site"] for point in points]
        return sites == ["site-1", "site-0"] and points[0]["loss_percent"] > 5

    def has_bad_hour() -> bool:
        """With few frames, the lossy one ranks behind one that a loaded host has made late."""
        worst = cluster.run_ctl("history")["access_points"][:1]
        return any(row["site"] == "site-1" and row["total"]["bad_hour_count"] for row in worst)

    scenario_path = tmp_path / "scenario.toml"
    scenario_path.write_text(SCENARIO)
    cluster_option = f"--cluster={cluster.directory / 'cluster.json'}"
    with run_process(QUAYVOX, "loadtest", scenario_path, cluster_option):
        wait_until(has_expected_ranking)
        text = subprocess.check_output([QUAYVOX, "ctl", cluster_option, "quality"], text=True)
        assert text.index("02:00:00:01:00:00") < text.index("02:00:00:00:00:00")

        console.search_board("")
        console.click_button("One link down 8")
        console.click_button("Power save 8")
        expect(console.page.locator(".member").first).to_contain_text(
            "second link down, power save"
        )

        console.open_page("Cluster")
        rows = console.page.locator(".access-points tbody tr")
        expect(rows).to_contain_text(["02:00:00:01:00:00", "02:00:00:00:00:00"])

        wait_until(has_bad_hour)
        console.open_page("Reports")
        console.click_button("Name access points")
        content = b"BSSID;Name;Site\n02-00-00-01-00-00;Berth 3;site-1\n"
        file = {"name": "places.csv", "mimeType": "text/csv", "buffer": content}
        console.page.get_by_label("CSV or XLSX file").set_input_files(file)
        console.submit_dialog()
        rows = console.find_region("Quality by access point").locator("tbody tr")
        expect(rows).to_contain_text(["Berth 3", "02:00:00:00:00:00"])
        assert cluster.run_ctl("quality")["access_points"][0]["place"] == "Berth 3"
