"""`ctl device credentials` cannot write to a read-only directory, and exits with 1, so
nothing changed. The device's running unit must then still be enrolled, and keep its holder.

--control names an output directory that does not exist, which `ctl` detects first."""

import subprocess

from testbed import run_scenario, wait_until


def run_case(cluster, is_control):
    cluster.start_sites({"north": ["control-1", "relay-1", "relay-2"]})
    cluster.run_ctl("user", "add", "Anna", "--badge", "1234567890")
    cluster.run_ctl("join", "Anna", "Spare")
    cluster.run_ctl("device", "add", "D1")
    cluster.run_ctl("device", "credentials", "D1", "--output", "D1.json")
    cluster.start_headset("D1", "off").run_command("sign-in 1234567890")

    def get_state():
        version = cluster.get_json("status")["version"]
        return version, cluster.get_json("device", "list")[0]["holder"]

    assert wait_until(lambda: get_state()[1] == "Anna")
    before = get_state()
    (cluster.directory / "read-only").mkdir()
    output = "missing/D1.json" if is_control else "read-only/D1.json"
    script = 'mount -t tmpfs -o ro none read-only || exit 99; exec "$@"'
    command = [cluster.binary, "ctl", "--cluster", "port/cluster.json", "device", "credentials"]
    exit_code = subprocess.run(
        ["unshare", "--mount", "sh", "-c", script, "sh", *command, "D1", "--output", output],
        cwd=cluster.directory,
    ).returncode
    assert exit_code not in (0, 99)
    after = get_state()
    cluster.try_ctl("audit", "--limit", "1")
    return (
        exit_code == 1
        and after != before
        and (f"exit status 1, but the version and the holder went from {before} to {after}")
    )


run_scenario(run_case)
