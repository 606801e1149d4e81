"""Runs nodes and headsets as separate processes, in private network and mount namespaces.

Each process has its own loopback address, so the network can cut or delay any pair. Each talker
sends a tone, so a listener's output and a recording show who was heard.
"""

from .audio import find_tone_intervals
from .cluster import CONTROLS, ONE_SITE, RECORDERS, RELAYS, Cluster
from .ctl import HOST_LOAD_PROBLEMS, PASSWORD, select_events
from .headset import Headset
from .network import run_shell
from .scenario import get_case, run_scenario
from .timing import format_time, parse_time, require, wait_until

__all__ = [
    "CONTROLS",
    "HOST_LOAD_PROBLEMS",
    "ONE_SITE",
    "PASSWORD",
    "RECORDERS",
    "RELAYS",
    "Cluster",
    "Headset",
    "find_tone_intervals",
    "format_time",
    "get_case",
    "parse_time",
    "require",
    "run_scenario",
    "run_shell",
    "select_events",
    "wait_until",
]
