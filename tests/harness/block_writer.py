"""An NBD tenant that checks every acknowledged write."""

import random
import threading

import nbd

from harness.environment import wait_until

BLOCK_SIZE = 4096


def connect_nbd(gateway, volume_name):
    handle = nbd.NBD()
    handle.connect_uri(f"nbd://{gateway.address}/{volume_name}")
    return handle


class BlockWriter:
    """Fills the first `size` bytes of a volume, then overwrites and rereads random blocks until the `with` block ends.

    On exit it reads everything back. Any I/O error fails the test, so give the gateway a --retry-timeout.
    """

    def __init__(self, gateway, volume_name, size=4 << 20):
        self.gateway = gateway
        self.volume_name = volume_name
        self.generator = random.Random(volume_name)
        self.expected = bytearray(self.generator.randbytes(size))
        self.write_count = 0
        self.error = None
        self.stop_requested = threading.Event()
        self.thread = threading.Thread(target=self.run_writes, daemon=True)
        self.handle = connect_nbd(gateway, volume_name)
        self.handle.pwrite(bytes(self.expected), 0)

    def __enter__(self):
        self.thread.start()
        self.wait_for_progress()
        return self

    def __exit__(self, exception_type, *_):
        try:
            if exception_type is None:
                self.wait_for_progress()
        finally:
            self.stop_requested.set()
        if exception_type is None:
            self.thread.join()
            assert self.error is None
            self.check_contents()

    def draw_offset(self):
        return self.generator.randrange(0, len(self.expected), BLOCK_SIZE)

    def run_writes(self):
        try:
            while not self.stop_requested.wait(0.001):
                offset, data = self.draw_offset(), self.generator.randbytes(BLOCK_SIZE)
                self.handle.pwrite(data, offset)
                self.expected[offset:offset + BLOCK_SIZE] = data
                self.write_count += 1
                offset = self.draw_offset()
                is_equal = self.handle.pread(BLOCK_SIZE, offset) == self.expected[offset:offset + BLOCK_SIZE]
                assert is_equal, f"the read at offset {offset} is not the last acknowledged write"
        except (nbd.Error, AssertionError) as error:
            self.error = error

    def wait_for_progress(self):
        target_count = self.write_count + 10
        wait_until(lambda: self.error or self.write_count >= target_count, f"writes to {self.volume_name}")
        assert self.error is None

    def check_contents(self):
        actual = connect_nbd(self.gateway, self.volume_name).pread(len(self.expected), 0)
        different_offsets = [offset for offset in range(0, len(actual), BLOCK_SIZE)
                             if actual[offset:offset + BLOCK_SIZE] != self.expected[offset:offset + BLOCK_SIZE]]
        assert not different_offsets, f"acknowledged writes to {self.volume_name} are lost"
