"""Set-up steps that the scripts of this directory share."""

import shutil
import sys

from cluster_fixture import Headset, require


def get_case(default):
    return sys.argv[sys.argv.index("--case") + 1] if "--case" in sys.argv else default


def add_crew(cluster, channel, site, *names):
    operations = [{"op": "add_channel", "name": channel}]
    for name in names:
        operations += [
            {"op": "add_user", "name": name, "site": site},
            {"op": "join", "user": name, "channel": channel},
        ]
    return cluster.apply_change(*operations)


def start_headsets(cluster, site, *names, options=()):
    headsets = [
        Headset(cluster, name, site, len(cluster.headsets), options).start_process()
        for name in names
    ]
    [headset.require_event("ready") for headset in headsets]
    return headsets


def require_ctl(cluster, *arguments):
    result = cluster.run_ctl(*arguments)
    assert result.returncode == 0, result
    return result.stdout


def find_leader(cluster):
    return require(
        lambda: next(
            (
                node
                for node in cluster.controls
                if "\nquayvox_control_leader 1" in node.get_monitoring("/metrics")[1]
            ),
            None,
        ),
        "a leader",
    )


def extract_token(text):
    return next(word.strip("'\"") for word in text.split() if "QV1-" in word)


def enrol_node(cluster, node, token):
    """Writes the directory of `node`, and returns the result of `ctl node enrol`."""
    (
        shutil.rmtree(node.directory, ignore_errors=True),
        shutil.rmtree(node.runtime_directory, ignore_errors=True),
    )
    return cluster.run_ctl(
        "node",
        "enrol",
        token,
        f"--directory={node.directory}",
        f"--runtime-dir={node.runtime_directory}",
        f"--monitoring-listen={node.address}:9400",
    )
