"""Requests to the control nodes' HTTPS API."""

import contextlib
import http.client
import json
import random
import ssl
import time
import uuid


class ApiClient:
    def __init__(self, cluster):
        self.cluster = cluster

    def open_connection(self, node, timeout_s=30):
        ca_certificate = self.cluster.read_cluster_file()["ca_certificate"]
        context = ssl.create_default_context(cadata=ca_certificate)
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        return http.client.HTTPSConnection(node.endpoint, context=context, timeout=timeout_s)

    def exchange_request(self, connection, path, body=None, token=None):
        """Returns (status, body). The status is 0 if no response arrives."""
        token = token or self.cluster.read_cluster_file()["token"]
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        method, payload = ("GET", None) if body is None else ("POST", json.dumps(body))
        try:
            connection.request(method, path, payload, headers)
            response = connection.getresponse()
            return response.status, json.loads(response.read() or "{}")
        except (OSError, http.client.HTTPException, ValueError):
            return 0, {}

    def send_request(self, node, path, body=None, timeout_s=3, token=None):
        with contextlib.closing(self.open_connection(node, timeout_s)) as connection:
            return self.exchange_request(connection, path, body, token)

    def get_reply(self, path, body=None, timeout_s=30, nodes=None):
        """Repeats a request on random control nodes until one answers 200."""
        deadline = time.monotonic() + timeout_s
        while True:
            node = random.choice(nodes or self.cluster.controls)
            status, reply = self.send_request(node, path, body)
            if status == 200:
                return reply
            is_retryable = not 400 <= status < 500 and time.monotonic() < deadline
            assert is_retryable, f"{path} answered {status} {reply}"
            time.sleep(0.1)

    def apply_change(self, *operations):
        """Returns the change's version."""
        body = {"key": uuid.uuid4().hex, "operations": operations, "confirmed": True}
        return self.get_reply("/v1/changes", body)["version"]
