"""One recorder's copy has other audio, with valid signatures. The timeline and the export must
report that the copies differ. --control signs the same audio again."""

import hashlib
import json
import subprocess
import time

from testbed import ONE_SITE, run_scenario, wait_until


def read_varint(data, offset):
    value = shift = 0
    while True:
        value, shift, offset = value | (data[offset] & 127) << shift, shift + 7, offset + 1
        if data[offset - 1] < 128:
            return value, offset


def iter_fields(data, offset, end):
    """Yields (tag, value) of a protobuf message; a length-delimited value is its (start, end)."""
    while offset < end:
        key, offset = read_varint(data, offset)
        value, offset = read_varint(data, offset)
        if key & 7 == 2:
            value, offset = (offset, offset + value), offset + value
        yield key >> 3, value


def encode_field(tag, body):
    size = bytes([len(body)]) if len(body) < 128 else bytes([len(body) & 127 | 128, len(body) >> 7])
    return bytes([tag << 3 | 2]) + size + body


def rewrite_store(cluster, name, erases_audio):
    """Signs each block again, with other payloads if `erases_audio`."""
    directory = cluster.nodes[name].data_directory
    credentials = json.loads((directory.parent / "credentials.json").read_text())
    key_path = directory.parent / "signing-key.pem"
    key_path.write_text(credentials["tls"]["private_key"])
    sign_command = ["openssl", "dgst", "-sha256", "-sign", key_path]
    cluster_id = bytes.fromhex(json.loads((directory / "recorder.json").read_text())["cluster"])
    new_digests = {}
    for path in sorted(directory.glob("*/*.qvr")):
        data, offset, output = bytearray(path.read_bytes()), 0, b""
        while offset < len(data):
            end = offset + 8 + int.from_bytes(data[offset + 4 : offset + 8], "big")
            header_range = dict(iter_fields(data, offset + 8, end))[1]
            original = header = bytes(data[slice(*header_range)])
            sections_offset = offset = end
            for section in [
                dict(iter_fields(data, *value))
                for tag, value in iter_fields(data, *header_range)
                if tag == 2
            ]:
                for run in [
                    dict(iter_fields(data, *value))
                    for tag, value in iter_fields(data, offset, offset + section[2])
                    if tag == 1
                ]:
                    if erases_audio:
                        data[slice(*run[3])] = b"\xff" * (run[3][1] - run[3][0])
                header = header.replace(
                    data[slice(*section[3])],
                    hashlib.sha256(data[offset : offset + section[2]]).digest(),
                )
                offset += section[2]
            for old, new in new_digests.items():
                header = header.replace(old, new)
            digest = new_digests[hashlib.sha256(original).digest()] = hashlib.sha256(
                header
            ).digest()
            message = (
                b"quayvox recording\0"
                + cluster_id
                + digest
                + f"{path.parent.name}/{path.name}".encode()
            )
            signed = encode_field(1, header) + encode_field(
                2, subprocess.check_output(sign_command, input=message)
            )
            output += (
                b"QVR3" + len(signed).to_bytes(4, "big") + signed + data[sections_offset:offset]
            )
        path.write_bytes(output)
    # It names the newest block by its former digest.
    (directory / "last_block").unlink()


def run_test(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    cluster.apply_operations({"op": "add_channel", "name": "Crane", "recorded": True})
    cluster.add_member("Anna", "Crane"), cluster.add_member("Bo", "Crane")
    _, anna = cluster.start_headset("Bo", "off"), cluster.start_headset("Anna", frequency_hz=500)
    time.sleep(2)
    # The burst and its receipts fall in one minute's file.
    wait_until(lambda: 3 < time.time() % 60 < 45, 30)
    from_s = anna.talk(3) - 1
    until_s = from_s + 5
    time.sleep(5)
    cluster.stop_node("recorder-1")
    rewrite_store(cluster, "recorder-1", not is_control)
    assert cluster.verify_store("recorder-1").returncode == 0, "the rewritten store does not verify"
    cluster.start_node("recorder-1")
    time.sleep(12)

    def read_complete_timeline():
        timeline = cluster.print_timeline("Crane", from_s, until_s)
        return not any("was not read" in warning for warning in timeline["warnings"]) and timeline

    timeline = wait_until(read_complete_timeline)
    assert timeline, "a recorder is unreachable"
    report, _ = cluster.export_recording("Crane", from_s, until_s)
    assert not any("was not read" in warning for warning in report["warnings"]), report
    for result in [timeline, report]:
        has_warning = any("different audio" in warning for warning in result["warnings"])
        if (result["damaged"], has_warning) != (not is_control, not is_control):
            return f"damaged is {result['damaged']}, with the warnings {result['warnings']}"


run_scenario(run_test)
