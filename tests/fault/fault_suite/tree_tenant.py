"""Listings, renames, links, locks and memory mappings on a file tree, through FUSE or Linux's NFS client."""

import errno
import math
import os
import re
import threading
import time

from fault_suite.clients import Client, FileClient, get_read_size, get_size
from fault_suite.extended_tenant import ExtendedTenant
from fault_suite.history import CHAIN_KEY, CLAIM_PREFIX, CONFLICT, FAILED, NAMES_KEY, OK, REFUSED

DIRECTORY_NAMES = ("a", "b")
NAME_LENGTH = 240  # So that a listing takes several requests.
PAGE_SIZE = 4096
REPLACED_KEYS = ("replaced-0", "replaced-1")
REPLACED_SIZE = 40000
# An fcntl lock and an open file description lock exclude each other, but not a flock.
LOCKED_KEYS = {"fcntl": f"{CHAIN_KEY}-fcntl", "ofd": f"{CHAIN_KEY}-fcntl", "flock": f"{CHAIN_KEY}-flock"}
HAS_SHARED_MAPPINGS = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) >= (6, 6)


def get_path(name):
    return f"{NAMES_KEY}-{name.ljust(NAME_LENGTH, '_')}"


class AgentClient(Client):
    kind = "file"
    error_types = OSError
    OUTCOMES = {**FileClient.OUTCOMES, errno.ESTALE: REFUSED}

    def __init__(self, history, name, volume, agent, mount_path):
        super().__init__(history, name, volume)
        self.agent, self.mount_path = agent, mount_path
        self.is_connected = False
        self.conflict_error = None  # The errno with which the current call may report a false condition.

    def connect(self):
        """The agent stays in the mount that it has entered, so a lock is never assumed to outlive its mount."""
        self.conflict_error = None
        if not self.is_connected:
            self.agent.call("enter", str(self.mount_path))
            self.is_connected = True

    def close(self):
        self.agent.call("unlock")
        self.is_connected = False

    def classify_error(self, error, is_sent):
        if not is_sent:
            return REFUSED
        return CONFLICT if error.errno == self.conflict_error else self.OUTCOMES.get(error.errno, FAILED)

    def read_bytes(self, key):
        try:
            return self.agent.call("read", key, size=get_read_size(key))
        except FileNotFoundError:
            if key.startswith(CLAIM_PREFIX):
                return b""
            raise

    def write_bytes(self, key, data):
        self.agent.call("write", key, data=data)


class TreeTenant(ExtendedTenant, AgentClient):
    can_rename = True

    def get_value_size(self, key, _value):
        return REPLACED_SIZE if key in REPLACED_KEYS else get_size(key)

    def list_names(self):
        return [f"{directory}/{entry.rstrip('_')}" for directory in DIRECTORY_NAMES
                for entry in self.agent.call("list", f"{NAMES_KEY}-{directory}").decode().split()
                if entry not in (".", "..")]

    def change_name(self, old_name, new_name, generator):
        if not old_name:
            self.agent.call(generator.choice(["create", "mkdir", "symlink"]), get_path(new_name))
            return
        self.conflict_error = errno.ENOENT
        self.agent.call("rename" if new_name else "remove", get_path(old_name), get_path(new_name or "-"))

    def publish_file(self, command, key, value):
        self.is_preparing = True
        self.write_bytes(f"temporary-{value}", self.encode(key, value))
        self.is_preparing = False
        self.conflict_error = errno.EEXIST if command == "link" else None
        self.agent.call(command, f"temporary-{value}", key)

    def create_exclusively(self, key, value):
        self.publish_file("link", key, value)

    def replace_file(self, generator):
        key, value = generator.choice(REPLACED_KEYS), self.create_value()
        return self.record("write", key, lambda: self.publish_file("rename", key, value), value)

    def read_replaced_file(self, generator):
        return self.read(generator.choice(REPLACED_KEYS))

    def list_steps(self):
        return {self.replace_file: 2, self.read_replaced_file: 2}


class MountTenant(TreeTenant):
    """Has a FUSE mount to itself. Only it writes `mapped_key`, and it reads all of `mapped_keys`."""

    def __init__(self, mount, mapped_keys, index, *arguments):
        super().__init__(*arguments, mount.path)
        self.mount = mount
        self.mapped_keys, self.mapped_key = mapped_keys, mapped_keys[index]
        self.has_mount_state = threading.Event()  # A lock or a dirty page, at which faults are aimed.
        self.last_kill_time = -math.inf  # Infinite while the mount is being killed.

    def write_mapped_file(self, _generator):
        """A writeback waits for the tree, so only the death of the mount excuses an unknown outcome."""
        key, value = self.mapped_key, self.create_value()
        if not HAS_SHARED_MAPPINGS:
            return self.write(key, value)
        self.has_mount_state.set()
        write = self.record("write", key, lambda: self.agent.call("write_mapped", key, data=self.encode(key, value)),
                            value)
        self.has_mount_state.clear()
        if os.strerror(errno.EIO) in write.detail and self.last_kill_time < write.start:
            write.outcome = FAILED
        return write

    def read_mapped_file(self, generator):
        key, command = generator.choice(self.mapped_keys), generator.choice(["read", "read_mapped"])
        return self.record("read", key, lambda: self.decode(key, self.agent.call(command, key, size=get_size(key))))

    def read_under_lock(self, lock_kind, action="read"):
        """Holds the lock afterwards if the outcome is OK."""
        key = LOCKED_KEYS[lock_kind]

        def lock_and_read():
            self.agent.call("lock", f"{key}.lock", lock_kind)
            return self.decode(key, self.read_bytes(key))

        return self.record(action, key, lock_and_read)

    def update_under_lock(self, generator):
        """A plain write is recorded as a swap of the value that was read, so a second holder forks the chain."""
        read = self.read_under_lock(generator.choice(list(LOCKED_KEYS)))
        if read.outcome != OK:
            return read
        self.has_mount_state.set()
        time.sleep(generator.choice([0.01, 0.01, 0.05, 0.3]))
        self.has_mount_state.clear()
        value = self.create_value()
        swap = self.record("swap", read.key, lambda: self.write_bytes(read.key, self.encode(read.key, value)), value,
                           read.value)
        self.agent.call("unlock")
        return swap

    def list_steps(self):
        return {**super().list_steps(), self.write_mapped_file: 2, self.read_mapped_file: 3, self.update_under_lock: 4}

    def list_register_keys(self):
        return [*REPLACED_KEYS, *self.mapped_keys]

    def list_setup_calls(self):
        for directory in DIRECTORY_NAMES:
            (self.mount_path / f"{NAMES_KEY}-{directory}").mkdir()
        return [lambda key=key: self.write(key) for key in [*self.list_register_keys(), *set(LOCKED_KEYS.values())]]

    def list_final_calls(self):
        """The last reads take the locks, so a lock that nobody holds must be free."""
        def read_and_unlock(lock_kind):
            operation = self.read_under_lock(lock_kind, "read_final")
            self.agent.call("unlock")
            return operation

        return [lambda kind=kind: read_and_unlock(kind) for kind in ("fcntl", "flock")]


class LinuxNfsTenant(TreeTenant):
    """Also shares the register keys of `choose_key` with the other tenants of the volume."""

    def __init__(self, choose_key, *arguments):
        super().__init__(*arguments)
        self.choose_key = choose_key

    def access_register(self, generator):
        """Only a direct call is certain to be one request if the value exceeds a page."""
        key = self.choose_key(generator)
        suffix = "_direct" if get_size(key) > PAGE_SIZE or generator.random() < 0.3 else ""
        if generator.random() < 0.6:
            return self.record("read", key, lambda: self.decode(
                key, self.agent.call(f"read{suffix}", key, size=get_read_size(key))))
        value = self.create_value()
        return self.record("write", key, lambda: self.agent.call(f"write{suffix}", key, data=self.encode(key, value)),
                           value)

    def list_steps(self):
        return {**super().list_steps(), self.access_register: 12}
