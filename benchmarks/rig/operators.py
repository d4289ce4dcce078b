"""Asks the nodes' HTTPS ports, with the certificates and the login that `benchmarks/fleet` has prepared."""

import base64
import re
import ssl
import urllib.request
from contextlib import suppress


class Operator:
    def __init__(self, folder):
        trust = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=folder / "security/ca.pem"))
        self.http = urllib.request.build_opener(urllib.request.ProxyHandler({}), trust)
        login = re.search(r'username="(.*?)" +password="(.*?)"', (folder / "login").read_text())
        self.headers = {"Authorization": "Basic " + base64.b64encode(":".join(login.groups()).encode()).decode()}

    def fetch(self, url, logs_in=True):
        """The body of the answer, or None if there is no good one."""
        request = urllib.request.Request(url, headers=self.headers if logs_in else {})
        with suppress(OSError), self.http.open(request, timeout=10) as answer:
            return answer.read()
