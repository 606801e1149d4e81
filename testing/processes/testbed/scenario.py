"""The namespaces, options and exit status of a case."""

import os
import signal
import sys
import traceback

from .cluster import Cluster
from .network import run_shell


def get_case(default):
    """Returns the value of the option `--case`."""
    return sys.argv[sys.argv.index("--case") + 1] if "--case" in sys.argv else default


def enter_namespaces():
    if "QUAYVOX_IN_NAMESPACE" not in os.environ:
        os.environ.update(QUAYVOX_IN_NAMESPACE="1", TZ="UTC")
        flags = "-nm" if os.geteuid() == 0 else "-rnm"
        os.execvp("unshare", ["unshare", flags, sys.executable, "-u", *sys.orig_argv[1:]])
    run_shell("ip link set lo up")


def run_scenario(scenario):
    """Exits with 1 if `scenario(cluster, is_control)` returns a failure, with 0 if it does not, and
    with 2 if it raises."""
    cluster = None
    try:
        enter_namespaces()
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        cluster = Cluster()
        failure = scenario(cluster, "--control" in sys.argv)
        exit_code, message = (1, f"BUG: {failure}") if failure else (0, "OK")
    except Exception as error:
        traceback.print_exc()
        exit_code, message = 2, f"SET-UP FAILED: {error}"
    finally:
        if cluster:
            cluster.close(keeps_files="--keep" in sys.argv)
    print(message)
    sys.exit(exit_code)
