"""The bridge registers at Kamailio over the transport of `--case`, takes a call through it, and
dials a telephone through it."""

import time

from testbed import get_case, require, run_scenario, wait_until
from testbed.telephone import (
    PBX_HOST,
    Softphone,
    add_line,
    find_missing_audio,
    is_pbx_listening,
    list_lines,
    start_pbx,
    start_telephone_cluster,
    wait_for_lines,
)

TRANSPORT = get_case("udp")
SETTINGS = f"""
srtp = "{"required" if TRANSPORT == "tls" else "optional"}"
session_interval_s = 10
[bridge.sip.pbx]
address = "{PBX_HOST}:{5061 if TRANSPORT == "tls" else 5060}"
transport = "{TRANSPORT}"
domain = "pbx.test"
ca_file = "ca.pem"
username = "bridge"
password_file = "password"
register = true
allowed_prefixes = ["40"]
"""


def run_test(cluster, _is_control):
    bridge = start_telephone_cluster(cluster, SETTINGS, ["Gate"])
    add_line(cluster, "700", "--channel", "Gate")
    anna = cluster.create_personal_headset("Anna", ["Gate"], talk_mode="open", is_recorded=True)
    anna.start_process()
    if not wait_until(lambda: "cannot register" in str(list_lines(cluster)[0]["problem"])):
        return f"without a PBX, the line is {list_lines(cluster)}"
    pbx = start_pbx(cluster)
    wait_for_lines(cluster)
    account = "auth_pass=secret;answermode=auto" + ";mediaenc=srtp-mand" * (TRANSPORT == "tls")
    phone = Softphone(cluster, "Gate house", account, "g722", host=PBX_HOST)

    if failure := phone.dial_number("700", PBX_HOST) or find_missing_audio(phone, anna):
        return f"incoming: {failure}"
    if not wait_until(lambda: "got re-INVITE" in phone.read_log()):
        return "the bridge does not refresh the session"
    if failure := find_missing_audio(phone, anna):
        return f"after a session refresh, {failure}"
    phone.send_command("hangup")
    if not wait_until(lambda: "the telephone hung up" in bridge.log_path.read_text()):
        return "the telephone's BYE does not end the call"

    if "allowed_prefixes" not in cluster.try_ctl("line", "dial", "900", "--channel", "Gate").stderr:
        return "a number without an allowed prefix is not refused"
    cluster.run_ctl("line", "dial", "4099", "--channel", "Gate")
    if not wait_until(lambda: "404" in str(list_lines(cluster)[0]["last_dial_failure"])):
        return f"after dialling an unknown number, the line is {list_lines(cluster)}"
    start_index = len(phone.events)
    cluster.run_ctl("line", "dial", phone.number, "--channel", "Gate")
    if not phone.wait_for_event("CALL_ESTABLISHED", start_index):
        return f"the telephone does not ring: {list_lines(cluster)}"
    if failure := find_missing_audio(phone, anna):
        return f"outgoing: {failure}"
    cluster.run_ctl("line", "drop", phone.number)
    if not phone.wait_for_event("CALL_CLOSED", start_index):
        return "the bridge's BYE does not end the call"

    if TRANSPORT == "tls":
        pbx.kill()
        pbx.wait()
        require(lambda: not is_pbx_listening(), "the end of Kamailio's children")
        start_pbx(cluster)
        restarted_at = time.monotonic()
        phone = Softphone(cluster, "Night shift", account, "g722", host=PBX_HOST)
        if not wait_until(lambda: phone.dial_number("700", PBX_HOST) is None, 60, 1):
            return "the bridge does not register again after the PBX's restart"
        print(f"a call connects {time.monotonic() - restarted_at:.1f} s after the PBX's restart")


run_scenario(run_test)
