"""A receiver of webhooks on loopback, which verifies each signature."""

import base64
import hashlib
import hmac
import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from .timing import wait_until


class WebhookReceiver:
    """Adds itself to `cluster`. It answers each request with `status`, after `delay_s`."""

    def __init__(
        self, cluster, path="/events", status=204, delay_s=0.0, headers=(), tls_context=None
    ):
        self.status, self.delay_s = status, delay_s
        self.attempts, self.accepted = [], []
        receiver = self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers["content-length"]))
                status, request = receiver.status, (dict(self.headers), body, time.time())
                receiver.attempts.append(request)
                time.sleep(receiver.delay_s)
                if status < 300:
                    receiver.accepted.append(request)
                self.send_response(status)
                for header in [("content-length", "0"), *headers]:
                    self.send_header(*header)
                self.end_headers()

            def log_message(self, *_arguments):
                pass

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        if tls_context:
            server.socket = tls_context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        scheme = "https" if tls_context else "http"
        self.url = f"{scheme}://127.0.0.1:{server.server_port}{path}"
        webhook = cluster.get_json("webhook", "add", self.url)
        self.id, self.secret = webhook["id"], webhook["secret"]

    def decode_event(self, request):
        headers, body, arrived_at = request
        key = base64.b64decode(self.secret.removeprefix("whsec_"))
        content = f"{headers['webhook-id']}.{headers['webhook-timestamp']}.".encode() + body
        signature = base64.b64encode(hmac.digest(key, content, hashlib.sha256)).decode()
        assert headers["webhook-signature"] == f"v1,{signature}"
        assert abs(int(headers["webhook-timestamp"]) - arrived_at) < 30
        event = json.loads(body)
        assert event["id"] == headers["webhook-id"]
        return event

    def find_events(self, prefix, requests=None):
        """Returns the events, by default the accepted ones, whose kind starts with `prefix`."""
        events = map(self.decode_event, list(self.accepted if requests is None else requests))
        return [event for event in events if event["kind"].startswith(prefix)]

    def wait_for_events(self, prefix, count=1, timeout_s=40):
        """Returns the result of `find_events` once it has `count` events, or at the timeout."""
        wait_until(lambda: len(self.find_events(prefix)) >= count, timeout_s)
        return self.find_events(prefix)
