"""The synchronous calls of libnfs, a stock NFS client that needs no kernel support. It caches nothing."""

import contextlib
import ctypes
import os
from collections.abc import Iterator
from ctypes import byref, c_char_p, c_int64, c_uint64, c_void_p
from typing import Any

from drain_benchmark.cluster import BenchmarkError

STAT_FIELD_COUNT = 17  # Of struct nfs_stat_64, which has only 64-bit fields.
STAT_SIZE_INDEX = 7


class NfsMount:
    """Paths start with a slash, and each call looks every component up."""

    def __init__(self, url: str) -> None:
        self.library = ctypes.CDLL("libnfs.so.13")
        self.library.nfs_init_context.restype = c_void_p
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

    def get_size(self, path: str) -> int:
        status = (c_uint64 * STAT_FIELD_COUNT)()
        self.call_function("stat64", path, status)
        return int(status[STAT_SIZE_INDEX])

    def set_times(self, path: str, seconds: int) -> None:
        self.call_function("utimes", path, (c_int64 * 4)(seconds, 0, seconds, 0))
