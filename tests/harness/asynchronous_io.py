"""Reads and writes through io_submit and io_uring on x86-64."""

import ctypes
import errno
import mmap
import os
import struct

from harness.files import LIBC

IO_SETUP, IO_DESTROY, IO_GETEVENTS, IO_SUBMIT, IO_URING_SETUP, IO_URING_ENTER = 206, 207, 208, 209, 425, 426
IOCB_CMD_PREAD, IOCB_CMD_PWRITE, IORING_OP_WRITE = 0, 1, 23
IORING_OFF_SQES, IORING_ENTER_GETEVENTS = 0x10000000, 1


def call_kernel(number, *arguments):
    if (result := LIBC.syscall(number, *map(ctypes.c_long, arguments))) < 0:
        raise OSError(ctypes.get_errno(), f"system call {number} failed")
    return result


def get_address(buffer):
    return ctypes.cast(buffer, ctypes.c_void_p).value


def submit_operations(opcode, descriptor, operations, flags=0):
    """Submits each (address, size, offset) of `operations` in one call, and returns their results."""
    count = len(operations)
    context, events = ctypes.c_ulong(), ctypes.create_string_buffer(32 * count)
    blocks = [struct.pack("12xIHhIQQq16x", flags, opcode, 0, descriptor, *operation) for operation in operations]
    addresses = struct.pack(f"{count}Q", *map(get_address, blocks))
    call_kernel(IO_SETUP, count, ctypes.addressof(context))
    try:
        call_kernel(IO_SUBMIT, context.value, count, get_address(addresses))
        call_kernel(IO_GETEVENTS, context.value, count, count, get_address(events), 0)
    finally:
        call_kernel(IO_DESTROY, context.value)
    return [result for (result,) in struct.iter_unpack("16xq8x", events)]


def submit_operation(opcode, descriptor, address, size, offset, flags=0):
    """Returns the byte count or a negated errno value, as the other functions do. `flags` are RWF_ values."""
    return submit_operations(opcode, descriptor, [(address, size, offset)], flags)[0]


def write_with_io_submit(descriptor, data, offset=0, flags=0):
    return submit_operation(IOCB_CMD_PWRITE, descriptor, get_address(data), len(data), offset, flags)


def write_with_io_uring(descriptor, data, offset=0, flags=0):
    parameters = ctypes.create_string_buffer(120)
    ring = call_kernel(IO_URING_SETUP, 1, get_address(parameters))
    submission_tail_offset, completions_offset = struct.unpack_from("44xI52xI", parameters)
    with mmap.mmap(ring, mmap.PAGESIZE) as queues, mmap.mmap(ring, mmap.PAGESIZE, offset=IORING_OFF_SQES) as entries:
        struct.pack_into("BBHiQQII", entries, 0, IORING_OP_WRITE, 0, 0, descriptor, offset, get_address(data),
                         len(data), flags)
        struct.pack_into("I", queues, submission_tail_offset, 1)
        call_kernel(IO_URING_ENTER, ring, 1, 0, 0, 0, 0)
        while LIBC.syscall(IO_URING_ENTER, ring, 0, 1, IORING_ENTER_GETEVENTS, None, None) < 0:
            assert ctypes.get_errno() == errno.EINTR
        os.close(ring)
        return struct.unpack_from("i", queues, completions_offset + 8)[0]
