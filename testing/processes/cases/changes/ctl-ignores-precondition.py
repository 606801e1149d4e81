"""Commands apply despite a stale --expected-version or --base-version. --control uses `mute`."""

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster()
    cluster.add_crew("Gang", "north", "Anna")
    cluster.run_ctl("device", "add", "A17")
    (cluster.directory / "night.csv").write_text("Name,Channel\nAnna,\n")
    (cluster.directory / "batch.json").write_text(
        '{"operations": [{"op": "mute", "user": "Anna"}]}'
    )
    lines = (
        ["mute Anna"]
        if is_control
        else [
            "device credentials A17 --output {}.a",
            "user credentials Anna --output {}.b",
            "user enrol Anna",
            "roster apply night.csv --at 2030-01-01T00:00Z",
            "schedule add batch.json --at 2030-01-01T00:00Z",
            "user revoke Anna",
            "device revoke A17",
        ]
    )
    commands = [
        f"{line.format(option[2:])} {option} 1"
        for line in lines
        for option in ("--expected-version", "--base-version")
    ]
    return [command for command in commands if cluster.try_ctl(*command.split()).returncode == 0]


run_scenario(run_test)
