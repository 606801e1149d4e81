"""`node remove --wait` must not wait for a relay that has never enrolled. --control omits that
relay."""

from testbed import CONTROLS, RELAYS, run_scenario


def run_case(cluster, is_control):
    cluster.start_sites({"north": CONTROLS + RELAYS + ["relay-3"]})
    if not is_control:
        cluster.run_ctl(
            "node",
            "add",
            "relay-9",
            "--role",
            "relay",
            "--site",
            "north",
            "--address",
            "127.0.2.9:7400",
        )
    result = cluster.try_ctl("--wait", "node", "remove", "relay-3", "--confirm")
    return result.returncode and result.stderr


run_scenario(run_case)
