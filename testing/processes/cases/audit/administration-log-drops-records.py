"""The record of a recording's export must outlast 50,000 later administration records.

A dispatcher schedules and cancels a change repeatedly. --control does so 1,000 times instead of
25,100."""

import gzip
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from testbed import PASSWORD, format_time, run_scenario

THREAD_COUNT = 20


def run_overflow(cluster, is_control):
    cluster.start_cluster(recorder_count=1, channels=["Gang 1"])
    ctl = cluster.run_ctl
    ctl("channel", "update", "Gang 1", "--recorded", "true", "--site", "north")
    cluster.add_member("Anna", "Gang 1")
    ctl(
        "account",
        "add",
        "mette",
        "--role",
        "dispatcher",
        "--site",
        "north",
        standard_input=PASSWORD,
    )
    ctl("recording", "grant", "mette")
    token, started_at = cluster.sign_in("mette"), time.time()
    time.sleep(3)
    ctl(
        "--token",
        token,
        "recording",
        "export",
        "Gang 1",
        "--from",
        format_time(started_at),
        "--until",
        format_time(started_at + 2),
        "--output",
        "export.wav",
    )

    def has_record():
        return (
            "export the recording"
            in ctl("audit", "--administration", "--search", "export the recording").stdout
        )

    assert has_record(), "the export is not audited"

    def cycle_schedules(_):
        connection = cluster.api.open_connection(cluster.controls[0])
        for _ in range((1000 if is_control else 25_100) // THREAD_COUNT):
            request = {
                "key": uuid.uuid4().hex,
                "at": format_time(time.time() + 3600),
                "operations": [{"op": "mute", "user": "Anna"}],
            }
            status, body = cluster.api.exchange_request(
                connection, "/v1/schedules", request, token=token
            )
            assert status == 200, f"the schedule returned {status}: {body}"
            status, body = cluster.api.exchange_request(
                connection,
                "/v1/schedules/cancel",
                {"key": uuid.uuid4().hex, "id": body["id"]},
                token=token,
            )
            assert status == 200, f"the cancellation returned {status}: {body}"

    started_at = time.time()
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(cycle_schedules, range(THREAD_COUNT)))
    print(f"the requests took {time.time() - started_at:.0f} s")
    time.sleep(3)
    is_archived = any(
        b"export the recording" in gzip.decompress(path.read_bytes())
        for path in cluster.directory.glob("port/*/data/**/*.gz")
    )
    return (
        not has_record()
        and not is_archived
        and "the export's record is in neither the administration log nor an archive"
    )


run_scenario(run_overflow)
