"""The load of `--vhost`: a further client of each disk, which acts as a guest of `fhv gateway vhost`."""

import contextlib
import select

from fault_suite.clients import FIRST_LARGE_KEY, BlockClient, Client, get_offset, get_size
from fault_suite.history import UNKNOWN
from fault_suite.workload import RECOVERY_TIMEOUT_SECONDS, RETRY_TIMEOUTS
from harness import vhost, wait_until

SECTOR_SIZE = 512


class GuestIoError(Exception):
    pass


class VhostClient(Client):
    """Like QEMU, it reconnects to a restarted gateway, which must then complete the request in progress."""

    kind = "block"
    error_types = GuestIoError

    def __init__(self, history, volume, socket_path):
        super().__init__(history, "vhost", volume)
        self.guest = vhost.FrontEnd(socket_path)
        self.is_connected = True

    def classify_error(self, _error, _is_sent):
        return UNKNOWN

    def check_completion(self):
        if not self.is_connected:
            with contextlib.suppress(OSError):
                self.guest.socket.close()
                self.guest.connect()
                self.is_connected = True
        elif self.guest.socket in select.select([self.guest.call, self.guest.socket], [], [], 1)[0]:
            self.is_connected = False  # The gateway sends nothing unrequested, so this is the end of the stream.
        self.guest.clear_interrupt()
        return self.guest.count_pending_requests() == 0

    def execute_request(self, request_type, key, data):
        self.guest.submit_request(0, request_type, get_offset(key) // SECTOR_SIZE, data)
        wait_until(self.check_completion, f"a vhost request of {self.volume}", RECOVERY_TIMEOUT_SECONDS, interval=0.005)
        if (status := self.guest.get_status(0)) != vhost.OK:
            raise GuestIoError(f"status {status}")

    def read_bytes(self, key):
        self.execute_request(vhost.READ, key, b"?" * get_size(key))
        return BlockClient.drop_zeros(self.guest.get_data(0, get_size(key)))

    def write_bytes(self, key, data):
        self.execute_request(vhost.WRITE, key, data)


def run_guest(workload, client):
    """A large key does not fit a slot of the guest's memory."""
    workload.run_tenant(client, [key for key in workload.keys if int(key) < FIRST_LARGE_KEY])
    client.guest.socket.close()


def start_vhost_tenants(workload):
    """Call it while no fault persists."""
    gateway = vhost.VhostGateway(workload.cluster, "--retry-timeout", RETRY_TIMEOUTS[-1]).start()
    workload.servers.append(gateway)
    for name in workload.active_names:
        if workload.clients[name][0].kind == "block":
            workload.start_thread(run_guest, workload, VhostClient(workload.history, name, gateway.add_export(name)))
