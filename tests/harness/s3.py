"""An S3 gateway with credentials, and the clients that tests point at it."""

import contextlib
import http.client
import os
import ssl
import subprocess
import threading
import xml.etree.ElementTree

import boto3
import botocore.auth
import botocore.awsrequest
import botocore.config
import botocore.credentials
import botocore.exceptions
import pytest

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"

SPECIAL_KEYS = ["plain", "with space", "plus+sign", "percent%20and%", "a//b", "a/../c", "../up", "./dot", "/leading",
                "xml<&>\"'", "query?a=b#c", "ünïcödé/日本語/🙂", " padded ", "line\nfeed\r", "tilde~star*", "x" * 1024]


def create_certificate(directory):
    """Returns the paths of a self-signed certificate for 127.0.0.1 and of its key."""
    certificate, key = directory / "s3-certificate.pem", directory / "s3-key.pem"
    if not certificate.exists():
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
                        "-subj", "/CN=fhv", "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key,
                        "-out", certificate], check=True, capture_output=True)
    return certificate, key


class S3Endpoint:
    """A running gateway. A `key` is the output of `fhv key create`."""

    def __init__(self, cluster, *arguments, is_secure=False):
        self.cluster = cluster
        self.certificate = None
        if is_secure:
            self.certificate, private_key = create_certificate(cluster.root)
            arguments = (*arguments, "--tls-certificate", self.certificate, "--tls-key", private_key)
        self.gateway = cluster.start_gateway("s3", "--threads", 2, *arguments)
        self.url = f"{'https' if is_secure else 'http'}://{self.gateway.address}"

    def create_bucket(self, name, **options):
        """Creates a bucket volume, and returns a key for it."""
        self.cluster.create_volume(name, kind="bucket", **options)
        return self.cluster.run_json("key", "create", "--volume", name)

    def create_client(self, key, attempt_count=1, region="us-east-1"):
        """Returns a boto3 client. With attempt_count=None it retries as boto3 does by default."""
        retries = {"total_max_attempts": attempt_count} if attempt_count else None
        return boto3.Session(key["access_key"], key["secret_key"], region_name=region).client(
            "s3", endpoint_url=self.url, verify=str(self.certificate) if self.certificate else None,
            config=botocore.config.Config(signature_version="s3v4", retries=retries, max_pool_connections=32))

    def connect(self):
        if self.certificate:
            context = ssl.create_default_context(cafile=self.certificate)
            return http.client.HTTPSConnection(self.gateway.address, context=context, timeout=60)
        return http.client.HTTPConnection(self.gateway.address, timeout=60)

    def sign_request(self, key, method, target, headers=None):
        """Returns the signed botocore request and its signer. `headers` may replace Host and the payload hash."""
        headers = {"Host": self.gateway.address, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", **(headers or {})}
        request = botocore.awsrequest.AWSRequest(method, self.url + target, headers)
        credentials = botocore.credentials.Credentials(key["access_key"], key["secret_key"])
        signer = botocore.auth.SigV4Auth(credentials, "s3", "us-east-1")
        signer.add_auth(request)
        return request, signer

    def send_raw(self, method, target, headers=None, body=None):
        """Returns the HTTPResponse, with `body`, and with `error_code` if the body is an S3 error."""
        with contextlib.closing(self.connect()) as connection:
            connection.request(method, target, body, dict(headers or {}))
            response = connection.getresponse()
            response.body = response.read()
        has_error = response.status >= 400 and response.body.startswith(b"<?xml")
        response.error_code = xml.etree.ElementTree.fromstring(response.body).findtext("Code") if has_error else None
        return response

    def send_signed(self, key, method, target, headers=None, body=None):
        return self.send_raw(method, target, self.sign_request(key, method, target, headers)[0].headers, body)


@contextlib.contextmanager
def expect_s3_error(code):
    with pytest.raises(botocore.exceptions.ClientError) as raised:
        yield
    assert raised.value.response["Error"]["Code"] == code, raised.value.response


@contextlib.contextmanager
def move_continuously(cluster, name, interval=1.0):
    """Moves the owner's copy to a node without one every `interval` seconds. Yields the list of destinations."""
    is_stopped = threading.Event()
    destinations, errors = [], []
    node_names = [node["name"] for node in cluster.run_json("cluster", "ps")["nodes"]]

    def run_moves():
        try:
            while True:
                volume = cluster.get_volume(name)
                candidates = [node for node in node_names if node not in (volume["owner"], volume["mirror"])]
                destination = candidates[len(destinations) % len(candidates)]
                cluster.run("move", name, "--to", destination, timeout=900)
                destinations.append(destination)
                if is_stopped.wait(interval):
                    return
        except (AssertionError, subprocess.TimeoutExpired) as error:
            errors.append(error)

    thread = threading.Thread(target=run_moves)
    thread.start()
    try:
        yield destinations
    finally:
        is_stopped.set()
        thread.join()
    assert not errors, errors[0]
