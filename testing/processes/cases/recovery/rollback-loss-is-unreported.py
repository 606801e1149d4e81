"""A rollback of every control disk loses an administration record that no version follows.
The status must report that, once. --control reboots the nodes on their own disks."""

import shutil
import time

from testbed import CONTROLS, run_scenario, wait_until


def run_rollback(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1"])
    names = CONTROLS

    def reboot_nodes(saved_label, loaded_label):
        for name in names:
            cluster.stop_node(name)
        for name in names:
            data_directory = cluster.directory / "port" / name / "data"
            shutil.copytree(data_directory, cluster.directory / f"{saved_label}-{name}")
            cluster.nodes[name].erase_disk()
            shutil.copytree(cluster.directory / f"{loaded_label}-{name}", data_directory)
            cluster.start_node(name)
        assert wait_until(lambda: cluster.try_ctl("account", "list").returncode == 0, 60)

    cluster.add_member("Anna", "Gang 1")
    reboot_nodes("old", "old")
    (cluster.directory / "same.csv").write_text("Name,Channel\nAnna,Gang 1\n")
    cluster.run_ctl("roster", "apply", "same.csv")
    time.sleep(3)
    reboot_nodes("new", "new" if is_control else "old")
    reboot_nodes("last", "last")
    is_lost = "changes nothing" not in cluster.run_ctl("audit", "--administration").stdout
    assert is_lost != is_control
    kinds = [problem["kind"] for problem in cluster.get_json("status")["problems"]]
    record_count = cluster.run_ctl("audit", "--administration").stdout.count(
        "lost with the control disks"
    )
    if ("data_lost" in kinds, record_count) != (is_lost, int(is_lost)):
        return f"the record is lost: {is_lost}; problems: {kinds}; loss records: {record_count}"
    if is_lost:
        cluster.run_ctl("roster", "apply", "same.csv")
        time.sleep(3)
        reboot_nodes("second", "last")
        log = cluster.run_ctl("audit", "--administration").stdout
        assert log.count("lost with the control disks") == 2
        if str(cluster.get_json("status")["problems"]).count("administration records") != 1:
            return "the status does not name a repeated loss once"


run_scenario(run_rollback)
