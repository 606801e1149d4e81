"""A viewer and another site's dispatcher can neither start, end nor mark. Only an admin sets the
message."""

from testbed import PASSWORD, run_scenario


def run_test(cluster, _):
    cluster.start_cluster(("north",), {"north": 1, "south": 1})
    cluster.add_crew("Gang", "north", "Anna")
    rights = {
        "viewer": ["--role", "viewer"],
        "south": ["--role", "dispatcher", "--site", "south"],
        "north": ["--role", "dispatcher", "--site", "north"],
    }
    tokens = {}
    for name, options in rights.items():
        cluster.run_ctl("account", "add", name, *options, standard_input=PASSWORD)
        tokens[name] = cluster.sign_in(name)

    def try_command(account, *arguments):
        return cluster.try_ctl("--token", tokens[account], "evacuation", *arguments).returncode

    for command in [["start", "north"], ["mark-safe", "north", "Anna"], ["end", "north"]]:
        before = cluster.get_json("evacuation", "status", "north")
        codes = [try_command(account, *command) for account in ["viewer", "south"]]
        after = cluster.get_json("evacuation", "status", "north")
        if codes != [1, 1] or any(before[key] != after[key] for key in ["active", "confirmed"]):
            return f"{command} without the right exited with {codes}, and left {after}"
        if try_command("north", *command) != 0:
            return f"the site's dispatcher cannot run {command}"
    [evacuation] = cluster.get_json("evacuation", "list")
    if (evacuation["started_by"], evacuation["ended_by"]) != ("north", "north"):
        return f"the evacuation is attributed as {evacuation}"
    if try_command("north", "message", "north", "--remove") != 1:
        return "a dispatcher changed the stored message"


run_scenario(run_test)
