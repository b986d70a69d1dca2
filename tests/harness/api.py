"""A client of the HTTP API that checks every exchange against the served OpenAPI description."""

import copy
import http.client
import json
import re

import jsonschema
import yaml

from harness.environment import wait_until

METHODS = ("get", "post", "put", "patch", "delete")
VOLUME = "/volumes/{name}"
SNAPSHOTS = VOLUME + "/snapshots"
SNAPSHOT = SNAPSHOTS + "/{snapshot}"
TENANT = "/tenants/{tenant}"
MAINTENANCE = "/maintenance/{scope}/{name}"
DRAIN = "/drains/{scope}/{name}"


def forbid_unknown_keys(element):
    """Clients must accept new keys, but the description must not lack one that the server sends."""
    if isinstance(element, dict):
        if element.get("type") == "object":
            element.setdefault("additionalProperties", False)
        for value in element.values():
            forbid_unknown_keys(value)
    elif isinstance(element, list):
        for value in element:
            forbid_unknown_keys(value)


class DescribedApi:
    def __init__(self, cluster):
        self.cluster = cluster
        self.address = cluster.get_process("orchestrator")["url"].removeprefix("http://")
        self.token = cluster.run("orchestrator", "token").stdout.strip()
        self.description = yaml.safe_load(self.send_request("get", "/openapi.yaml")[1])
        forbid_unknown_keys(self.description)
        self.successful_operations = {("get", "/openapi.yaml")}

    def copy_with_token(self, *arguments):
        """Returns a client with the token of `fhv orchestrator token *arguments`. It shares successful_operations."""
        api = copy.copy(self)
        api.token = self.cluster.run("orchestrator", "token", *arguments).stdout.strip()
        return api

    def resolve_reference(self, element):
        if "$ref" not in element:
            return element
        section, name = element["$ref"].split("/")[-2:]
        return self.description["components"][section][name]

    def send_request(self, method, path, body=None, headers=None, prefix="/api/v1"):
        connection = http.client.HTTPConnection(self.address)
        connection.request(method.upper(), prefix + path, body and json.dumps(body), headers or {})
        response = connection.getresponse()
        return response, response.read()

    def list_operations(self):
        return {(method, path) for path, item in self.description["paths"].items() for method in METHODS
                if method in item}

    def check_document(self, document, element):
        element = self.resolve_reference(element)
        schema = {**element["content"]["application/json"]["schema"], "components": self.description["components"]}
        jsonschema.validate(document, schema, jsonschema.Draft202012Validator)

    def call(self, method, template, body=None, *, query="", expected_status=200, idempotency_key=None,
             **parameters):
        """expected_status=None accepts any status."""
        operation = self.description["paths"][template][method]
        headers = {"Authorization": f"Bearer {self.token}"}
        if idempotency_key:
            headers["Idempotency-Key"] = idempotency_key
        response, text = self.send_request(method, template.format(**parameters) + query, body, headers)
        assert expected_status in (None, response.status), (method, template, text)
        document = json.loads(text)
        self.check_document(document, operation["responses"][str(response.status) if response.status < 400
                                                             else "default"])
        if response.status < 400:
            self.successful_operations.add((method, template))
            described_names = {self.resolve_reference(entry)["name"] for entry in operation.get("parameters", [])}
            assert {*re.findall(r"(\w+)=", query), *headers} - {"Authorization"} <= described_names
            if body:
                self.check_document(body, operation["requestBody"])
        return document

    def wait_for_drain(self, state, **target):
        wait_until(lambda: self.call("get", DRAIN, **target)["state"] == state, f"the drain to be {state}")
