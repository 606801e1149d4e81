"""`packaging/alerts.yml` raises each kind of problem with the severity that the manual lists."""

import json
import re
import subprocess

from local_cluster import REPOSITORY


def read_documented_severities():
    manual = (REPOSITORY / "docs/operations.md").read_text()
    rows = re.findall(r"^\| (`.*?`) \| (Critical|Warning) \|", manual, re.MULTILINE)
    return {kind: level.lower() for kinds, level in rows for kind in re.findall(r"`(\w+)`", kinds)}


def build_rule_test(kind, severity):
    series = f'quayvox_problem{{kind="{kind}",severity="{severity}",subject="North"}}'
    expected = {"labels": f'{{severity="{severity}"}}', "value": 1}
    firing = 'max by (severity) (ALERTS{alertstate="firing",subject="North"})'
    return {
        "name": kind,
        "interval": "1m",
        "input_series": [{"series": series, "values": "1x20"}],
        "promql_expr_test": [{"expr": firing, "eval_time": "20m", "exp_samples": [expected]}],
    }


def test_each_problem_kind_has_a_rule_of_its_severity(cluster, tmp_path):
    schemas = json.loads(cluster.fetch_bytes("/openapi.json"))["components"]["schemas"]
    kinds = set(schemas["ProblemKind"]["enum"]) - {"other"}
    severities = read_documented_severities()
    assert kinds == set(severities)
    tests = [build_rule_test(kind, severity) for kind, severity in severities.items()]
    path = tmp_path / "rule_tests.yml"
    rule_files = [str(REPOSITORY / "packaging/alerts.yml")]
    path.write_text(json.dumps({"rule_files": rule_files, "tests": tests}))
    subprocess.run(["promtool", "test", "rules", path], check=True)
