"""Commands are repeated, unchanged and with their keys, after `ctl ca rotate`. `--control`
omits the rotation."""

from testbed import CONTROLS, PASSWORD, RELAYS, run_scenario

COMMANDS = [
    ["token", "add", "wall", "--role", "viewer", "--key", "k1"],
    ["account", "add", "mette", "--role", "viewer", "--key", "k2"],
    ["user", "credentials", "Anna", "--output", "Anna.json", "--key", "k3"],
]


def run_case(cluster, is_control):
    cluster.start_sites({"north": CONTROLS + RELAYS})
    cluster.run_ctl("user", "add", "Anna", "--site", "north")
    for command in COMMANDS:
        cluster.run_ctl(*command, standard_input=PASSWORD)
    cluster.start_headset("Anna", "off", waits_until_ready=False)
    if not is_control:
        cluster.run_ctl("ca", "rotate")
    results = [cluster.try_ctl(*command, standard_input=PASSWORD) for command in COMMANDS]
    return [
        f"{command[:2]}: {result.stderr.strip()}"
        for command, result in zip(COMMANDS, results, strict=False)
        if result.returncode != 0
    ]


run_scenario(run_case)
