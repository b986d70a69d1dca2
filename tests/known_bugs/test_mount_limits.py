"""What Linux's FUSE client makes impossible (docs/reference/files.md)."""

import concurrent.futures
import contextlib
import fcntl
import mmap
import os
import signal
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from harness import wait_until
from harness.environment import read_process_state
from harness.files import RETRY_OPTIONS, create_tree, send_verb
from harness.gateway import freeze_gateway
from harness.mounts import mount_in_pid_namespace, needs_shared_mappings, open_on_mounts
from known_bugs.expectations import expect_equal, parametrize_trigger

pytestmark = pytest.mark.root

READER_PROGRAM = """
import mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_RDONLY)
mapping = mmap.mmap(descriptor, 4096, prot=mmap.PROT_READ)
print("mapped", flush=True)
input()
print(mapping[:4] if sys.argv[2] == "fault" else os.read(descriptor, 4))
"""


def mount_twice(cluster, is_separate):
    name = create_tree(cluster)
    first_path = cluster.mount(name)
    return first_path, cluster.mount(name) if is_separate else first_path


@parametrize_trigger("the kernel computes the offset of an append from its own size", is_strict=False)
def test_offset_after_an_append_is_the_end_of_its_record(cluster, has_trigger):
    def count_wrong_offsets(directory):
        wrong_count = 0
        with open(directory / "log", "a+b", buffering=0) as file:
            for _ in range(300):
                file.write(record := os.urandom(16))
                wrong_count += os.pread(file.fileno(), len(record), file.tell() - len(record)) != record
        return wrong_count

    with concurrent.futures.ThreadPoolExecutor(2) as executor:
        expect_equal(sum(executor.map(count_wrong_offsets, mount_twice(cluster, has_trigger))), 0)


@pytest.mark.parametrize("create_entry", [os.mkdir, os.mkfifo])
@parametrize_trigger("the kernel keeps the locks of directories and FIFOs local")
def test_exclusive_lock_excludes_another(cluster, create_entry, has_trigger):
    directories = mount_twice(cluster, has_trigger)
    create_entry(directories[0] / "entry")
    first, second = (os.open(directory / "entry", os.O_NONBLOCK) for directory in directories)
    fcntl.flock(first, fcntl.LOCK_EX)
    try:
        fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)
        outcome = "granted"
    except BlockingIOError:
        outcome = "refused"
    finally:
        os.close(first)
        os.close(second)
    expect_equal(outcome, "refused")


@needs_shared_mappings
@parametrize_trigger("a refused page fault would be SIGBUS, so it waits")
def test_request_is_refused_while_the_tree_is_detached(cluster, has_trigger):
    name = create_tree(cluster)
    (cluster.mount(name) / "file").write_bytes(b"data" * 1024)
    command = [sys.executable, "-c", READER_PROGRAM, cluster.mount(name) / "file", "fault" if has_trigger else "read"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as reader:
        assert reader.stdout.readline() == b"mapped\n"
        send_verb(cluster, "detach", name)
        try:
            reader.communicate(b"\n", timeout=3 if has_trigger else 60)
        except subprocess.TimeoutExpired:
            pass
        finally:
            send_verb(cluster, "attach", name)
        output = reader.communicate(timeout=60)[0]
    assert b"BlockingIOError" in output or output == b"b'data'\n"
    expect_equal(b"BlockingIOError" in output, True)


@needs_shared_mappings
@parametrize_trigger("the kernel does not say which bytes of a page were stored")
def test_store_of_an_evicted_mount_survives_another_mounts_write(cluster, has_trigger):
    name = create_tree(cluster)
    mount = cluster.start_mount(name, "--session-timeout", "3s", *RETRY_OPTIONS)
    with open_on_mounts([mount.path, cluster.mount(name)], b"ab") as (mapper, other), mmap.mmap(mapper, 0) as mapping:
        mapping[:1] = b"A"
        with freeze_gateway(mount) if has_trigger else contextlib.nullcontext():
            os.pwrite(other, b"B", 1)
        with contextlib.suppress(OSError):
            mapping.flush()
        mapping.flush()
        content = os.pread(other, 2, 0)
    expect_equal(content, b"AB")


@needs_shared_mappings
@parametrize_trigger("the kernel drops a pinned page at each mmap")
def test_read_from_a_mount_that_cannot_find_the_buffer_reaches_a_mapping(cluster, has_trigger):
    name = create_tree(cluster)
    target_path = cluster.mount(name) / "target"
    target_path.write_bytes(bytes(4))
    with mount_in_pid_namespace(cluster, name) as source_directory, open(target_path, "r+b", buffering=0) as target, \
            mmap.mmap(target.fileno(), 4) as mapping, concurrent.futures.ThreadPoolExecutor(1) as executor:
        mount_pid = int(subprocess.check_output(["pgrep", "--full", f"^{cluster.binary} mount .*{source_directory}"]))
        (source_directory / "source").write_bytes(b"data")
        with open(source_directory / "source", "rb", buffering=0) as source:
            wait_channel = Path(f"/proc/self/task/{executor.submit(threading.get_native_id).result()}/wchan")
            os.kill(mount_pid, signal.SIGSTOP)
            try:
                wait_until(lambda: read_process_state(mount_pid) == "T", "the mount to stop")
                result = executor.submit(os.preadv, source.fileno(), [mapping], 0)
                wait_until(lambda: wait_channel.read_text() == "request_wait_answer", "the request of the read")
                if has_trigger:
                    mmap.mmap(target.fileno(), 4).close()
            finally:
                os.kill(mount_pid, signal.SIGCONT)
            assert result.result() == 4
        mapping.flush()
        expect_equal(os.pread(target.fileno(), 4, 0), b"data")
