"""After control nodes have followed their DNS names to new addresses, a DNS outage must not
stop `ctl`."""

import os
import signal
import subprocess
import sys

from cluster_fixture import Cluster, remove_address, run_scenario


def run_outage(is_control):
    if "QUAYVOX_IN_MOUNT_NAMESPACE" not in os.environ:
        os.execvpe(
            "unshare",
            ["unshare", "-m", sys.executable, "-B", *sys.argv],
            {**os.environ, "QUAYVOX_IN_MOUNT_NAMESPACE": "1"},
        )
    cluster, ips = Cluster(), {}
    hosts_path = cluster.directory / "hosts"
    hosts_path.touch()
    subprocess.run(["mount", "--bind", str(hosts_path), "/etc/hosts"], check=True)

    def publish_name(name, address):
        ips[name] = address.split(":")[0]
        hosts_path.write_text("".join(f"{ip} {host}.port.example\n" for host, ip in ips.items()))
        return f"{name}.port.example:7400"

    cluster.start_cluster(host_names=publish_name)
    for name in [] if is_control else cluster.roles:
        cluster.stop_node(name, signal.SIGTERM)
        remove_address(ips[name])
        publish_name(name, cluster.allocate_address(name))
        cluster.start_node(name)
        assert cluster.wait_for_health()
    cluster.run_ctl("node", "refresh")
    assert cluster.wait_for_changes("Gang 2")
    hosts_path.write_text("")
    cluster.stop_node("north-1")
    cluster.start_node("north-1")
    failures = [] if cluster.wait_for_changes("Gang 3", 10) else ["ctl reaches no control node"]
    if not cluster.wait_for_health(5) and cluster.processes["north-1"].poll() is not None:
        cluster.print_log("north-1", 1)
        failures.append("a restarted relay exits")
    return "; ".join(failures)


run_scenario(run_outage)
