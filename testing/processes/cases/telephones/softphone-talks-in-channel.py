"""baresip hears and talks in a channel with each transport and codec, with and without a password
and SRTP, and after a hold. A dispatcher drops it."""

from testbed import run_scenario, wait_until
from testbed.telephone import (
    BRIDGE_HOST,
    Softphone,
    add_line,
    find_missing_audio,
    has_speech,
    list_calls,
    list_talkers,
    start_telephone_cluster,
    wait_for_lines,
)

# The first and the fourth telephone need no password. Connections come from 127.0.0.1.
SETTINGS = f"""
peers = [{{ address = "127.3.1.1" }}, {{ address = "127.3.1.4" }},
    {{ address = "127.0.0.0/8", username = "gate", password_file = "password" }}]
tls = {{ listen = "{BRIDGE_HOST}:5061", certificate_file = "server.pem", key_file = "server.key" }}
"""
PHONES = [
    ("udp", "g711", "PCMU", "audio_codecs=PCMU"),
    ("tcp", "g722", "G722", "auth_user=gate;auth_pass=secret"),
    ("tls", "opus", "opus", "auth_user=gate;auth_pass=secret;mediaenc=srtp-mand"),
    ("udp", "g711", "PCMA", "audio_codecs=PCMA;mediaenc=srtp"),
]


def check_hold(phone, anna):
    assert wait_until(phone.get_received_bitrate), "baresip reports no bitrate"
    phone.send_command("hold")
    if not wait_until(lambda: not list_talkers(anna) and phone.get_received_bitrate() == 0):
        return "speech passes during a hold"
    phone.send_command("resume")
    # After a hold, baresip no longer records what it decodes.
    if not wait_until(lambda: has_speech(anna) and phone.get_received_bitrate(), interval_s=0.3):
        return "speech does not resume after a hold"
    if "failed to decrypt" in phone.read_log():
        return "the telephone cannot decrypt RTP"


def check_call(cluster, anna, transport, module, codec, account):
    phone = Softphone(cluster, f"Gate {codec}", account, module)
    if failure := phone.dial_number("700", transport=transport) or find_missing_audio(phone, anna):
        return failure
    log = phone.read_log()
    assert f"Set audio decoder: {codec}" in log, log
    assert ("SRTP is Enabled" in log) == ("srtp" in account), log
    callers = [(call["number"], call["name"]) for call in list_calls(cluster)]
    if callers != [(phone.number, phone.name)]:
        return f"the callers are {callers}"
    if transport == "tls" and (failure := check_hold(phone, anna)):
        return failure
    if module == "g711":
        phone.send_command("hangup")
    else:
        cluster.run_ctl("line", "drop", phone.number)
    if not phone.wait_for_event("CALL_CLOSED") or not wait_until(lambda: not list_calls(cluster)):
        return "the call does not end"


def run_test(cluster, _is_control):
    start_telephone_cluster(cluster, SETTINGS, ["Gate"])
    add_line(cluster, "700", "--channel", "Gate")
    anna = cluster.create_personal_headset("Anna", ["Gate"], talk_mode="open", is_recorded=True)
    anna.start_process()
    wait_for_lines(cluster)
    for transport, module, codec, account in PHONES:
        if failure := check_call(cluster, anna, transport, module, codec, account):
            return f"{codec} over {transport}: {failure}"
    outcome = Softphone(cluster, "Intruder", "auth_user=gate;auth_pass=wrong").dial_number("700")
    if "403" not in str(outcome):
        return f"a call with a wrong password has the outcome {outcome}"


run_scenario(run_test)
