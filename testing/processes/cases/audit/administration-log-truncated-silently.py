"""`ctl audit --administration` must print every matching record, or say that older ones exist.
--control creates 20 records."""

from testbed import run_scenario


def run_audit(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1"])
    record_count = 20 if is_control else 120
    for index in range(record_count):
        cluster.run_ctl("token", "add", f"token-{index}", "--role", "viewer")
        cluster.run_ctl("channel", "add", f"Channel {index}")
    print("last line of `ctl audit`:", cluster.run_ctl("audit").stdout.strip().splitlines()[-1])
    result = cluster.try_ctl("audit", "--administration", "--since", "2020-01-01 00:00")
    assert result.returncode == 0, result.stderr
    cluster.try_ctl("audit", "--administration", "--output", "all.csv")
    row_count, has_hint = result.stdout.count('"token-'), "older" in result.stdout + result.stderr
    return (
        row_count < record_count
        and not has_hint
        and f"expected {record_count} records or a hint, got {row_count} records and no hint"
    )


run_scenario(run_audit)
