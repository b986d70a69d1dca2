"""A separate orchestrator process, and its routes under /api/v1/drains."""

import http.client
import json
import subprocess
from contextlib import closing

from .environment import accepts_connections, reserve_port, wait_until


class DrainApi:
    def __init__(self, cluster, *arguments):
        self.port = reserve_port()
        self.token = cluster.run("orchestrator", "token").stdout.strip()
        self.process = cluster.spawn("orchestrator", "run", "--listen", f"127.0.0.1:{self.port}", *arguments,
                                     stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        wait_until(lambda: accepts_connections("127.0.0.1", self.port), "the orchestrator to listen")

    def send_request(self, method, target, body=None):
        """Returns the status and the decoded body. `target` is SCOPE/NAME."""
        with closing(http.client.HTTPConnection("127.0.0.1", self.port)) as connection:
            connection.request(method, f"/api/v1/drains/{target}", body and json.dumps(body),
                               {"Authorization": f"Bearer {self.token}"})
            response = connection.getresponse()
            return response.status, json.loads(response.read())

    def get_state(self, target):
        return self.send_request("GET", target)[1]["state"]
