"""Ben, of north, falls back to south, and returns. The line between the sites is then cut for 1 s.
1 s later he loses his Wi-Fi, and is moved into a lift. Dora, at south, must get the member alarm.

--control leaves the fallback out."""

import time

from testbed import run_scenario
from testbed.lost_joiner import check_lost_joiner_alarm, interrupt_line, start_crews


def run_test(cluster, is_control):
    member, worker = start_crews(cluster, has_fallback=not is_control)
    interrupt_line(cluster)
    time.sleep(1)
    return check_lost_joiner_alarm(cluster, member, worker)


run_scenario(run_test)
