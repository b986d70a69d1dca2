"""R11 for an NFS or S3 connection whose close the network drops, and its cost for connections that stay open."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import nfs_client as nfs
from harness import reserve_port, wait_until
from harness.environment import read_metric_sum
from harness.files import create_tree
from harness.gateway import freeze_gateway
from harness.network_namespace import drop_packets, enter_network_namespace
from harness.s3 import S3Endpoint


class NfsFile:
    """One connection to the file of an NfsService."""

    def __init__(self, service):
        self.client, self.handle = nfs.NfsClient(service.gateway), service.handle
        self.socket, self.close = self.client.socket, self.client.close

    def send_write(self, data):
        self.client.send_call(nfs.WRITE, self.handle, 0, 0, len(data), nfs.FILE_SYNC, data)

    def write_data(self, data):
        self.send_write(data)
        assert self.client.receive_result()[0] == nfs.OK

    def read_data(self):
        return nfs.decode_opaque(self.client.call(nfs.READ, self.handle, 0, 0, 64)[1][96:])


class S3Object:
    """One connection to the object of an S3Service."""

    def __init__(self, service):
        self.service, self.connection = service, service.endpoint.connect()
        self.connection.connect()
        self.socket, self.close = self.connection.sock, self.connection.close

    def send_request(self, method, body=None):
        request, _ = self.service.endpoint.sign_request(self.service.key, method, "/bucket/key")
        self.connection.request(method, "/bucket/key", body, dict(request.headers))

    def receive_body(self):
        response = self.connection.getresponse()
        assert response.status == 200
        return response.read()

    def send_write(self, data):
        self.send_request("PUT", data)

    def write_data(self, data):
        self.send_write(data)
        self.receive_body()

    def read_data(self):
        self.send_request("GET")
        return self.receive_body()


class Service:
    def __init__(self, protocol):
        self.protocol, self.metrics_address = protocol, f"127.0.0.1:{reserve_port()}"
        self.arguments = ("--metrics-listen", self.metrics_address, "--retry-timeout", "60s")

    def count_probe_bytes(self):
        return read_metric_sum(self.metrics_address, f"fhv_{self.protocol}_probe_bytes_total")


class NfsService(Service):
    def __init__(self, cluster, other):
        super().__init__("nfs")
        self.gateway = cluster.start_gateway("nfs", *self.arguments)
        client = nfs.NfsClient(self.gateway)
        self.root = other.root if other else client.mount(create_tree(cluster))
        self.handle = other.handle if other else client.create_file(self.root, b"file")

    def open_connection(self):
        return NfsFile(self)


class S3Service(Service):
    def __init__(self, cluster, other, is_secure):
        super().__init__("s3")
        self.endpoint = S3Endpoint(cluster, *self.arguments, is_secure=is_secure)
        self.gateway, self.key = self.endpoint.gateway, other.key if other else self.endpoint.create_bucket("bucket")

    def open_connection(self):
        return S3Object(self)


def start_service(cluster, protocol, other=None):
    """Starts a gateway for a new volume, or for that of the service `other`."""
    return NfsService(cluster, other) if protocol == "nfs" else S3Service(cluster, other, is_secure=protocol == "https")


@pytest.fixture
def network_namespace():
    with enter_network_namespace():
        yield


@pytest.mark.root
@pytest.mark.parametrize("protocol", ["nfs", "http", "https"])
@pytest.mark.parametrize("has_written", [False, True])
def test_write_never_overwrites_a_later_one_if_its_close_is_lost(network_namespace, cluster, protocol, has_written):
    service = start_service(cluster, protocol)
    old_client, new_client = service.open_connection(), start_service(cluster, protocol, service).open_connection()
    new_client.write_data(b"...")
    assert old_client.read_data() == b"..."
    if has_written:
        old_client.write_data(b"...")
    probe_byte_count = service.count_probe_bytes()

    with contextlib.ExitStack() as stack:
        with freeze_gateway(service.gateway):
            old_client.send_write(b"old")
            stack.enter_context(drop_packets(old_client.socket))
            old_client.close()
            new_client.write_data(b"new")
        wait_until(lambda: new_client.read_data() != b"new" or service.count_probe_bytes() > probe_byte_count,
                   "the gateway to apply the write or to send a probe")
        assert service.open_connection().read_data() == b"new"
    assert new_client.read_data() == b"new"


@pytest.mark.parametrize("protocol", ["nfs", "http", "https"])
def test_only_overlapping_writers_cause_probes_and_all_succeed(cluster, protocol):
    def write_repeatedly(client):
        for index in range(100):
            client.write_data(b"%03d" % index)

    service = start_service(cluster, protocol)
    clients = [service.open_connection() for _ in range(4)]
    clients[0].write_data(b"...")
    probe_byte_count = service.count_probe_bytes()
    write_repeatedly(clients[0])
    assert service.count_probe_bytes() == probe_byte_count

    with ThreadPoolExecutor(len(clients)) as executor:
        list(executor.map(write_repeatedly, clients))
    assert service.count_probe_bytes() > probe_byte_count
    assert clients[0].read_data() == b"099"


@pytest.mark.root
def test_large_nfs_reply_follows_a_probe(network_namespace, cluster):
    service = start_service(cluster, "nfs")
    file, other_file = service.open_connection(), service.open_connection()
    client, data = file.client, os.urandom(1 << 17)
    large_handle = client.create_file(service.root, b"large")
    assert client.call(nfs.WRITE, large_handle, 0, 0, len(data), nfs.FILE_SYNC, data)[0] == nfs.OK

    def has_unawaited_reply():
        other_file.write_data(b"old")
        write_xid, read_xid = client.next_xid, client.next_xid + 1
        with freeze_gateway(service.gateway):
            file.send_write(b"new")
            client.send_call(nfs.READ, large_handle, 0, 0, len(data))
        results = {}
        while not results.keys() >= {write_xid, read_xid}:
            status, results[client.reply_xid] = client.receive_result()
            assert status == nfs.OK
        assert results[read_xid].endswith(data) and other_file.read_data() == b"new"
        return len(results) > 2

    wait_until(has_unawaited_reply, "a READ to overtake the WRITE that has sent a probe", interval=0)
