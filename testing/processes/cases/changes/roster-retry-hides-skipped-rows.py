"""`--skip-conflicts` names the users whom it leaves. The command is repeated with its key, as after
a lost answer; `--control` reads the first answer instead."""

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1", "Gang 2"])
    cluster.run_ctl("channel", "add", "Gang 3")
    for name in ("Anna", "Ben"):
        cluster.add_user(name, ["Gang 1"])
    (cluster.directory / "night.csv").write_text("Name;Channel\nAnna;Gang 2\nBen;Gang 2\n")
    version = cluster.get_json("roster", "preview", "night.csv")["version"]
    cluster.run_ctl("move", "Anna", "--from", "Gang 1", "--to", "Gang 3")
    arguments = ["roster", "apply", "night.csv", "--skip-conflicts", "--key", "night"]
    for _ in range(1 if is_control else 2):
        result = cluster.run_ctl(*arguments, "--base-version", str(version))
    channels = {user["name"]: user["channels"] for user in cluster.get_json("user", "list")}
    assert channels == {"Anna": ["Gang 3"], "Ben": ["Gang 2"]}, f"unexpected routes: {channels}"
    if "Anna" not in result.stderr + result.stdout:
        return (
            f"Anna's row was skipped, but the retry printed only {result.stdout + result.stderr!r}"
        )


run_scenario(run_test)
