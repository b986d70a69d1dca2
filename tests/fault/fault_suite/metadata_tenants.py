"""Attributes, and files that are unlinked while open, on a FUSE mount; the allocation map of a disk."""

import errno
import os
import time

import nbd

from fault_suite.clients import BlockClient, FileClient, get_offset, get_read_size, get_size
from fault_suite.history import EMPTY, REFUSED
from fault_suite.tree_tenant import REPLACED_KEYS, REPLACED_SIZE

ATTRIBUTE_KEY = "attribute"
PATH_DESCRIPTOR_PROBABILITY = 0.1


class InodeTenant(FileClient):
    """Its mount has the default session timeout, so it never loses an open file."""

    own_key = ATTRIBUTE_KEY
    OUTCOMES = {**FileClient.OUTCOMES, errno.EBUSY: REFUSED}  # The refusal of setxattr.

    def get_value_size(self, key, _value):
        return REPLACED_SIZE if key in REPLACED_KEYS else get_size(key)

    def read_bytes(self, key):
        with self.open_file(key, os.O_RDONLY) as descriptor:
            return os.getxattr(descriptor, "user.value")

    def write_bytes(self, key, data):
        with self.open_file(key, os.O_RDONLY | os.O_CREAT) as descriptor:
            os.setxattr(descriptor, "user.value", data)

    def read_open_file(self, key, delay):
        """Other mounts replace the file meanwhile. The longest `delay` exceeds the 2 s after which they free it."""
        with self.open_file(key, os.O_RDONLY) as descriptor:
            time.sleep(delay)
            return self.decode(key, os.read(descriptor, get_read_size(key)))

    def run_step(self, generator):
        if generator.random() < 0.9:
            generator.choice([self.read, self.write])(ATTRIBUTE_KEY)
            return
        key, delay = generator.choice(REPLACED_KEYS), generator.choice([0.1, 0.5, 5])
        self.record("read", key, lambda: self.read_open_file(key, delay))


class StatTenant(FileClient):
    """A value is a modification time. It writes only `own_key`, so its mount sees the others only in stat calls."""

    def __init__(self, keys, index, *arguments):
        super().__init__(*arguments)
        self.keys, self.own_key = keys, keys[index]

    def create_value(self):
        return str(next(self.serial_numbers))

    def write(self, key, value=None):
        value = self.create_value()
        return self.record("write", key, lambda: os.utime(key, ns=(0, int(value)), dir_fd=self.directory), value)

    def read(self, key, action="read"):
        return self.record(action, key, lambda: str(os.stat(key, dir_fd=self.directory).st_mtime_ns))

    def read_through_descriptor(self, key, delay):
        """The fstat must not return the attributes of the open, which sends the same request as a stat."""
        try:
            self.connect()
            with self.open_file(key, os.O_PATH) as descriptor:
                time.sleep(delay)
                self.record("read", key, lambda: str(os.fstat(descriptor).st_mtime_ns))
        except OSError:
            self.close()

    def run_step(self, generator):
        choice, key = generator.random(), generator.choice(self.keys)
        if choice < PATH_DESCRIPTOR_PROBABILITY:
            self.read_through_descriptor(key, generator.uniform(0, 0.3))
        elif choice < 0.5:
            self.write(self.own_key)
        else:
            self.read(key)


class AllocationTenant(BlockClient):
    """A backup skips what the map reports as zero. Values have no zero block, so any such extent is a read of EMPTY."""

    def __init__(self, choose_key, *arguments):
        super().__init__(*arguments)
        self.choose_key = choose_key

    def connect(self):
        if self.handle is None:
            self.handle = nbd.NBD()
            self.handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
            self.handle.connect_uri(self.uri)

    def read_unless_zero(self, key):
        extents, offset = [], 0
        self.handle.block_status(get_size(key), get_offset(key), lambda _, __, entries, ___: extents.extend(entries))
        for length, flags in zip(extents[::2], extents[1::2]):
            if offset < get_size(key) and flags & nbd.STATE_ZERO:
                return EMPTY
            offset += length
        return self.decode(key, self.read_bytes(key))

    def run_step(self, generator):
        key = self.choose_key(generator)
        self.record("read", key, lambda: self.read_unless_zero(key))
