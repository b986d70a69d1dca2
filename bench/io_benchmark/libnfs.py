"""The synchronous calls of libnfs, a stock NFS client that needs no kernel support. It caches nothing."""

import contextlib
import ctypes
import os
import select
from collections.abc import Iterator
from ctypes import byref, c_char_p, c_int, c_uint32, c_uint64, c_void_p
from typing import Any

from drain_benchmark.cluster import BenchmarkError

STAT_FIELD_COUNT = 17  # Of struct nfs_stat_64, which has only 64-bit fields.
STAT_SIZE_INDEX = 7
STAT_MTIME_INDEX = 11
SET_TO_CLIENT_TIME = 2
RpcCallback = ctypes.CFUNCTYPE(None, c_void_p, c_int, ctypes.POINTER(c_int), c_void_p)


class FileHandle(ctypes.Structure):
    _fields_ = [("size", c_uint32), ("data", c_void_p)]


class SetattrArguments(ctypes.Structure):
    """SETATTR3args. A field that is zero changes nothing."""

    _fields_ = [("file", FileHandle), ("mode_and_owner", c_uint32 * 6), ("size", c_uint64 * 2),
                ("times", c_uint32 * 6), ("guard", c_uint32 * 3)]


class NfsMount:
    """Paths start with a slash, and each call looks every component up."""

    def __init__(self, url: str) -> None:
        self.library = ctypes.CDLL("libnfs.so.13")
        self.library.nfs_init_context.restype = c_void_p
        self.library.nfs_get_rpc_context.restype = c_void_p
        self.library.nfs_get_fh.restype = ctypes.POINTER(FileHandle)
        self.library.nfs_get_error.restype = c_char_p
        self.library.nfs_parse_url_dir.restype = ctypes.POINTER(c_char_p)
        self.context = c_void_p(self.library.nfs_init_context())
        server, export = self.library.nfs_parse_url_dir(self.context, url.encode())[:2]
        self.call_function("mount", server, export)

    def call_function(self, name: str, *arguments: Any) -> int:
        values = [os.fsencode(argument) if isinstance(argument, str) else argument for argument in arguments]
        result: int = getattr(self.library, f"nfs_{name}")(self.context, *values)
        if result < 0:
            raise BenchmarkError(f"nfs_{name} failed: {self.library.nfs_get_error(self.context).decode()}")
        return result

    @contextlib.contextmanager
    def open_file(self, path: str, new_mode: int | None = None) -> Iterator[c_void_p]:
        """Creates the file if `new_mode` is given, and opens it for reading otherwise."""
        handle = c_void_p()
        if new_mode is None:
            self.call_function("open", path, os.O_RDONLY, byref(handle))
        else:
            self.call_function("create", path, os.O_WRONLY | os.O_EXCL, new_mode, byref(handle))
        yield handle
        self.call_function("close", handle)

    def write_data(self, handle: c_void_p, offset: int, data: bytes) -> None:
        if data and self.call_function("pwrite", handle, c_uint64(offset), c_uint64(len(data)), data) != len(data):
            raise BenchmarkError(f"a write of {len(data)} bytes at offset {offset} was short")

    def read_data(self, handle: c_void_p, offset: int, length: int) -> bytes:
        buffer = ctypes.create_string_buffer(length)
        count = self.call_function("pread", handle, c_uint64(offset), c_uint64(length), buffer)
        return buffer.raw[:count]

    def get_status_field(self, path: str, index: int) -> int:
        status = (c_uint64 * STAT_FIELD_COUNT)()
        self.call_function("stat64", path, status)
        return int(status[index])

    def set_times(self, handle: c_void_p, seconds: int) -> None:
        """futimes(3), for which libnfs has only the raw SETATTR call."""
        statuses: list[int] = []

        def record_status(_: int, rpc_status: int, result: Any, __: int) -> None:
            statuses.append(rpc_status or result[0])

        callback = RpcCallback(record_status)
        change = (SET_TO_CLIENT_TIME, seconds, 0)
        arguments = SetattrArguments(self.library.nfs_get_fh(handle).contents, times=change + change)
        rpc = c_void_p(self.library.nfs_get_rpc_context(self.context))
        if self.library.rpc_nfs3_setattr_async(rpc, callback, byref(arguments), None) != 0:
            raise BenchmarkError("rpc_nfs3_setattr_async failed")
        poller = select.poll()
        while not statuses:
            poller.register(self.call_function("get_fd"), self.call_function("which_events"))
            self.call_function("service", poller.poll()[0][1])
        if statuses != [0]:
            raise BenchmarkError(f"SETATTR failed with status {statuses[0]}")
