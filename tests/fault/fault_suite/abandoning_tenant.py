"""A write from a closed NBD connection must not overwrite a write that began after the close (R11)."""

import random
import time

import nbd

from fault_suite.clients import BlockClient, get_offset
from fault_suite.history import OK, UNKNOWN, Operation
from fault_suite.workload import RETRY_TIMEOUTS

CONNECTION_COUNT = 4
# Loopback delivers a close within the system call, unless the kernel defers the packet under load.
CLOSE_DELAY_SECONDS = 0.02


class AbandoningBlockTenant:
    """One client in the history, so the checker requires its writes to a key to take effect in the order sent."""

    def __init__(self, workload, volume):
        self.workload = workload
        self.client = BlockClient(workload.history, "abandoning", volume,
                                  workload.get_endpoint("block", RETRY_TIMEOUTS[0]))
        gateway = workload.get_endpoint("block", RETRY_TIMEOUTS[-1])
        self.openers = [BlockClient(workload.history, f"opener{index}", volume, gateway)
                        for index in range(CONNECTION_COUNT)]
        self.generator = random.Random(f"{workload.seed}/{volume}/abandoning")

    def open_connections(self):
        """Two rounds of writes give each connection the current attachment epoch, so that no older fence applies."""
        for client in 2 * self.openers:
            client.write(self.generator.choice(self.workload.keys))
        handles = [client.handle for client in self.openers if client.handle]
        for client in self.openers:
            client.close()
        return handles

    def abandon_write(self, handle, key):
        client = self.client
        operation = Operation(client.name, client.kind, client.volume, key, "write", client.create_value(),
                              time.monotonic(), outcome=UNKNOWN, detail="abandoned")
        try:
            handle.aio_pwrite(bytearray(client.encode(key, operation.value)), get_offset(key))
            if self.generator.random() < 0.5:
                handle.aio_disconnect()
        finally:
            operation.end = time.monotonic()
            self.workload.history.operations.append(operation)

    def overwrite_key(self, key):
        """The checker takes this client's next acknowledged write for the fence, so it must have the same key."""
        while self.client.write(key).outcome != OK and not self.workload.stop_requested.wait(0.01):
            pass

    def run_writes(self):
        """Connects in advance, since a frozen gateway completes no handshake."""
        handles = []
        while not self.workload.stop_requested.wait(self.generator.uniform(0, 0.4)):
            key = self.generator.choice(self.workload.keys)
            handles = handles or self.open_connections()
            if not handles:
                continue
            try:
                self.abandon_write(handles.pop(), key)  # Dropping the last reference closes the socket.
            except nbd.Error:
                handles = []
            time.sleep(CLOSE_DELAY_SECONDS)
            self.overwrite_key(key)
        self.client.close()
