"""Ben, of north, falls back to south, and returns. The line between the sites is then cut for 1 s.
5 s later he loses his Wi-Fi, and is moved into a lift. Dora, at south, must get the member
alarm.

--case pause pauses north's relays in turn instead (intermittent). --case none has neither fault
(passes). --control leaves the fallback out."""

import signal
import time

from testbed import get_case, run_scenario
from testbed.lost_joiner import check_lost_joiner_alarm, interrupt_line, start_crews


def run_test(cluster, is_control):
    member, worker = start_crews(cluster, has_fallback=not is_control)
    if get_case("cut") == "cut":
        interrupt_line(cluster)
    for relay in cluster.relays[:2] if get_case("cut") == "pause" else ():
        relay.send_signal(signal.SIGSTOP)
        time.sleep(1)
        relay.send_signal(signal.SIGCONT)
        time.sleep(3)
    time.sleep(5)
    return check_lost_joiner_alarm(cluster, member, worker)


run_scenario(run_test)
