"""Anna is moved after a backup. Every control node and relay then loses its disk, and the cluster
is rebuilt. Her running headset must follow the backup's routes, although they have a lower version.

--case relays: the relays keep their disks, so the move and the lineage must stay."""

import shutil
import subprocess

from testbed import CONTROLS, RELAYS, get_case, run_scenario, wait_until


def run_case(cluster, _):
    keeps_relays = get_case("none") == "relays"
    cluster.start_sites({"north": CONTROLS + RELAYS})
    cluster.run_ctl("channel", "add", "Yard")
    cluster.add_member("Anna", "Spare")
    cluster.run_ctl("backup", "--output", "port.backup")
    anna = cluster.start_headset("Anna", "off")
    for _ in range(5):
        cluster.run_ctl("mute", "Anna")
        cluster.run_ctl("unmute", "Anna")
    cluster.run_ctl("move", "Anna", "--from", "Spare", "--to", "Yard", "--wait")
    for name in CONTROLS + RELAYS:
        cluster.stop_node(name)
    for name in CONTROLS if keeps_relays else CONTROLS + RELAYS:
        shutil.rmtree(cluster.nodes[name].data_directory)
        shutil.rmtree(cluster.directory / "run" / name, ignore_errors=True)
    for name in CONTROLS:
        command = ["control", "--config", f"port/{name}/node.toml", "--restore-disk", "port.backup"]
        subprocess.run([cluster.binary, *command], cwd=cluster.directory, check=True)
    for name in CONTROLS + RELAYS:
        cluster.start_node(name)
    cluster.wait_for_changes("Probe")
    lineage = cluster.get_json("status")["lineage"]
    if (lineage == 1) != keeps_relays:
        return f"the lineage is {lineage}"

    def has_expected_routes():
        status = anna.get_status()
        names = [channel["name"] for channel in status["channels"]]
        return status["is_link_up"] and names == ["Yard" if keeps_relays else "Spare"]

    return not wait_until(has_expected_routes, 60) and f"Anna's status is {anna.get_status()}"


run_scenario(run_case)
