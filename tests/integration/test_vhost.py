"""The vhost-user-blk gateway, with a front end that the test controls. test_qemu_guest.py has real guests."""

import fcntl
import mmap
import os
import re
import select
import signal
import socket
import struct
import termios
from pathlib import Path

import pytest

from harness import vhost, wait_until
from harness.gateway import UnixGateway, freeze_gateway
from harness.nbd_client import (DISCONNECT_REQUEST, connect_export, connect_unix_socket, encode_write_request,
                                run_raw_handshake)
from harness.vhost import IO_ERROR, OK, PENDING, READ, WRITE, FrontEnd, VhostGateway, send_verb

BLOCK = 4096
MIB = 1 << 20


def start_gateway(cluster, *arguments):
    cluster.create_volume("disk", size="1M")
    gateway = VhostGateway(cluster, *arguments).start()
    return gateway, FrontEnd(gateway.add_export("disk"))


def test_malformed_requests_fail_alone(cluster):
    gateway, guest = start_gateway(cluster, "--threads", "1")
    assert guest.execute_request(WRITE, 0, b"a" * 2 * BLOCK) == OK
    for request in [(WRITE, 2047, b"b" * 1024), (WRITE, 1 << 55, b"b" * 512), (WRITE, 0, b"b" * 100),
                    (WRITE, 0, b"b" * BLOCK, vhost.MEMORY_SIZE - 512), (READ, 0, bytes(BLOCK), (1 << 64) - 512),
                    (vhost.DISCARD, 0, struct.pack("QII", 0, 4096, 0)), (vhost.WRITE_ZEROES, 0, bytes(32))]:
        assert guest.execute_request(*request) == IO_ERROR, request[:2]
    assert guest.execute_request(99, 0, bytes(512)) == vhost.UNSUPPORTED
    for descriptors in [[(0, 16, vhost.HAS_NEXT, 0)], [(0, 16, vhost.HAS_NEXT, 7)],
                        [(0, 16, vhost.IS_INDIRECT, 0)], []]:
        guest.submit_descriptors(0, descriptors)
        guest.wait_for_completions()
    assert guest.execute_request(vhost.DISCARD, 0, struct.pack("QII", 8, 8, 0)) == OK
    assert guest.read_sectors(0, 2 * BLOCK) == b"a" * BLOCK + bytes(BLOCK)

    guest.submit_head(vhost.QUEUE_SIZE)
    wait_until(lambda: "queue stops" in gateway.log_file.read_text(), "the corrupt ring to be reported")
    with pytest.raises(ConnectionError):
        guest.exchange_message(vhost.SET_MEMORY_TABLE, struct.pack("5Q", 1, 0, 1 << 40, 0, 0), [guest.memory_file])
    assert FrontEnd(guest.path).read_sectors(0, BLOCK) == b"a" * BLOCK


def test_restarted_gateway_completes_each_unfinished_request_once(cluster):
    gateway, guest = start_gateway(cluster, "--retry-timeout", "60s")
    send_verb(cluster, "detach")
    guest.submit_request(1, WRITE, 0, b"a" * BLOCK)
    guest.submit_request(2, WRITE, 0, b"invalid")  # It completes out of order.
    guest.submit_request(3, WRITE, 8, b"b" * BLOCK)
    guest.wait_for_completions(pending_count=2)
    gateway.kill()
    guest.submit_request(4, WRITE, 16, b"c" * BLOCK)
    send_verb(cluster, "attach")
    gateway.start()
    guest.connect()
    guest.wait_for_completions()
    assert guest.exchange_message(vhost.GET_QUEUE_BASE, bytes(8))[0] == struct.pack("II", 0, 4)
    assert sorted(guest.list_used_heads()) == [1, 2, 3, 4]
    assert [guest.get_status(head) for head in (1, 2, 3, 4)] == [OK, IO_ERROR, OK, OK]
    guest.socket.close()
    guest.connect()
    assert guest.read_sectors(0, 3 * BLOCK) == b"a" * BLOCK + b"b" * BLOCK + b"c" * BLOCK


def test_full_queue_does_not_starve_another(cluster):
    _, guest = start_gateway(cluster, "--retry-timeout", "10m")
    send_verb(cluster, "detach")
    # Every descriptor of a second queue refers to one indirect table, with a read that waits for the disk.
    queue_size, slot = 1024, vhost.get_slot(vhost.QUEUE_SIZE)
    descriptor_address, available_address, used_address = (slot + offset for offset in (0x4000, 0x8000, 0xc000))
    struct.pack_into("QIHH" * 2, guest.memory, slot, slot + vhost.HEADER_OFFSET, 16, vhost.HAS_NEXT, 1,
                     slot + vhost.DATA_OFFSET, BLOCK + 1, vhost.IS_WRITABLE, 0)
    for head in range(queue_size):
        struct.pack_into("QIHH", guest.memory, descriptor_address + 16 * head, slot, 32, vhost.IS_INDIRECT, 0)
    struct.pack_into(f"HH{queue_size}H", guest.memory, available_address, 0, queue_size, *range(queue_size))
    guest.start_queue(1, queue_size, descriptor_address, available_address, used_address, os.eventfd(0))
    wait_until(lambda: struct.unpack_from("I", guest.memory, used_address + 8 * 512)[0], "the 512th placeholder")
    assert guest.execute_request(vhost.GET_ID, 0, bytes(20)) == OK
    send_verb(cluster, "attach")
    wait_until(lambda: struct.unpack_from("H", guest.memory, used_address + 2)[0] == queue_size, "every read")


def test_refusal_reaches_the_guest_without_a_retry_timeout(cluster):
    _, guest = start_gateway(cluster)
    send_verb(cluster, "detach")
    assert [guest.execute_request(WRITE, 0, b"a" * BLOCK) for _ in range(2)] == [IO_ERROR] * 2
    send_verb(cluster, "attach")
    wait_until(lambda: guest.execute_request(WRITE, 0, b"b" * BLOCK) == OK, "writes to resume")
    assert guest.read_sectors(0, BLOCK) == b"b" * BLOCK
    cluster.run("volume", "delete", "disk", expected_status=3)
    guest.socket.close()
    wait_until(lambda: cluster.run("volume", "delete", "disk", expected_status=None).returncode == 0, "the close")


def test_request_that_a_closed_front_end_left_never_overwrites_a_later_write(cluster):
    gateway, guest = start_gateway(cluster, "--retry-timeout", "60s")
    assert guest.execute_request(WRITE, 0, b"a" * BLOCK) == OK
    successor = FrontEnd(VhostGateway(cluster, name="other").start().add_export("disk"))
    with freeze_gateway(gateway):
        guest.submit_request(1, WRITE, 0, b"b" * BLOCK)
        guest.socket.close()
        assert successor.execute_request(WRITE, 0, b"c" * BLOCK) == OK
    assert FrontEnd(guest.path).read_sectors(0, BLOCK) == b"c" * BLOCK
    assert guest.get_status(1) in (PENDING, vhost.STARTED, IO_ERROR)
    assert successor.read_sectors(0, BLOCK) == b"c" * BLOCK


def test_fenced_guest_and_guest_of_a_deleted_disk_cannot_write(cluster):
    gateway, guest = start_gateway(cluster, "--exclusive", "first")
    assert guest.execute_request(WRITE, 0, b"a" * BLOCK) == OK
    cluster.run("snapshot", "create", "disk@first")
    reader = FrontEnd(gateway.add_export("reader", "\tdisk@first\r\n"))
    assert (reader.read_sectors(0, BLOCK), reader.execute_request(WRITE, 0, bytes(BLOCK))) == (b"a" * BLOCK, IO_ERROR)
    for holder in ("second", "first"):
        cluster.run("attachment", "take", "disk", "--holder", holder)
        assert guest.execute_request(WRITE, 0, b"b" * BLOCK) == IO_ERROR

    gateway.kill()
    cluster.run("volume", "delete", "disk", "--force")
    cluster.create_volume("disk", size="1M")
    gateway.start()
    guest.connect()
    assert [guest.execute_request(kind, 0, b"b" * BLOCK) for kind in (WRITE, READ)] == [IO_ERROR] * 2


def test_growth_does_not_readmit_a_fenced_guest(cluster):
    _, guest = start_gateway(cluster, "--exclusive", "first")
    assert guest.execute_request(WRITE, 0, b"a" * BLOCK) == OK
    for holder in ("second", "first"):
        cluster.run("attachment", "take", "disk", "--holder", holder)
    cluster.run("volume", "resize", "disk", "--size", "2M")
    wait_until(lambda: guest.execute_request(READ, 2048, bytes(BLOCK)) == OK, "the device to grow")
    assert guest.execute_request(WRITE, 0, b"b" * BLOCK) == IO_ERROR
    assert guest.read_sectors(0, BLOCK) == b"a" * BLOCK


def send_dirty_log(guest):
    log_file = os.memfd_create("log")
    os.ftruncate(log_file, 4096)
    guest.exchange_message(vhost.SET_LOG_BASE, struct.pack("QQ", 4096, 0), [log_file])
    return mmap.mmap(log_file, 4096)


def list_dirty_pages(log):
    bitmap = int.from_bytes(log, "little")
    return [page for page in range(bitmap.bit_length()) if bitmap >> page & 1]


def test_migration_learns_every_changed_page(cluster):
    gateway, guest = start_gateway(cluster)
    log = send_dirty_log(guest)
    guest.send_message(vhost.SET_FEATURES, struct.pack("Q", vhost.LOG_ALL))
    guest.exchange_message(vhost.GET_FEATURES)
    guest.read_sectors(0, BLOCK + 512)
    guest.exchange_message(vhost.GET_QUEUE_BASE, bytes(8))
    first_page = vhost.get_slot(0) // BLOCK
    expected_pages = [vhost.USED_ADDRESS // BLOCK, first_page, first_page + 1, first_page + 2]
    assert list_dirty_pages(log) == expected_pages

    # When a paused guest continues during a migration, QEMU starts the queues first, and then sends a new log.
    guest.submit_request(0, READ, 0, b"?" * (BLOCK + 512))
    guest.start_queue(0, vhost.QUEUE_SIZE, vhost.DESCRIPTOR_ADDRESS, vhost.AVAILABLE_ADDRESS, vhost.USED_ADDRESS,
                      guest.kick)
    FrontEnd(gateway.add_export("disk")).read_sectors(0, BLOCK)  # A later request, so that the first one has had time.
    log = send_dirty_log(guest)
    guest.wait_for_completions()
    guest.exchange_message(vhost.GET_QUEUE_BASE, bytes(8))
    assert list_dirty_pages(log) == expected_pages


@pytest.mark.parametrize("event", ["pass", "cancellation", "stop", "unanswered_stop"])
@pytest.mark.parametrize("end_gateway", [VhostGateway.kill, VhostGateway.stop], ids=["kill", "terminate"])
def test_socket_outlasts_the_gateway_until_the_dirty_log_is_read(cluster, end_gateway, event):
    def has_hung_up(timeout_ms):
        poller = select.poll()
        poller.register(guest.socket, select.POLLRDHUP)
        return bool(poller.poll(timeout_ms))

    gateway, guest = start_gateway(cluster, "--retry-timeout", "60s")
    log = send_dirty_log(guest)
    guest.send_message(vhost.SET_FEATURES, struct.pack("Q", vhost.LOG_ALL))
    guest.exchange_message(vhost.GET_FEATURES)
    guest.read_sectors(0, BLOCK)
    if event == "unanswered_stop":
        send_verb(cluster, "detach")
        guest.submit_request(1, READ, 0, bytes(BLOCK))
        guest.submit_request(2, vhost.GET_ID, 0, bytes(20))
        guest.wait_for_completions(pending_count=1)
        guest.send_message(vhost.GET_QUEUE_BASE, bytes(8))
        wait_until(lambda: fcntl.ioctl(guest.socket, termios.TIOCOUTQ, bytes(4)) == bytes(4), "the message's receipt")
    end_gateway(gateway)
    guest.send_message(vhost.SET_QUEUE_CALL, bytes(8), [guest.call])
    if event == "stop":
        guest.send_message(vhost.GET_QUEUE_BASE, bytes(8))
    if event.endswith("stop"):
        assert guest.socket.recv(12) == bytes(12)
        log[:] = bytes(len(log))  # The socket of a stopped device stays open even then.
    assert not has_hung_up(200)
    if event == "cancellation":
        guest.send_message(vhost.SET_FEATURES, bytes(8))
    elif event == "pass":
        log[:] = bytes(len(log))
    else:
        guest.socket.shutdown(socket.SHUT_WR)
    assert has_hung_up(60_000)


def test_gateway_that_restarts_during_a_migration_marks_every_page(cluster):
    gateway, guest = start_gateway(cluster)
    gateway.stop()
    gateway.start()
    guest.connect(features=vhost.LOG_ALL)
    assert set(range(vhost.MEMORY_SIZE // BLOCK)) <= set(list_dirty_pages(send_dirty_log(guest)))


@pytest.mark.parametrize("event", ["submission", "cancellation"])
def test_requests_of_a_guest_that_may_have_migrated_wait_for_it_to_run(cluster, event):
    gateway, guest = start_gateway(cluster, "--threads", "1")
    gateway.kill()
    guest.submit_request(1, WRITE, 0, b"a" * BLOCK)
    gateway.start()
    guest.connect(features=vhost.LOG_ALL)
    send_dirty_log(guest)
    other = FrontEnd(guest.path)
    assert other.execute_request(WRITE, 8, b"b" * BLOCK) == OK  # A later request, so that the first one has had time.
    # QEMU stops the queue if it resets or unplugs the device.
    assert guest.exchange_message(vhost.GET_QUEUE_BASE, bytes(8))[0] == bytes(8)
    assert (other.read_sectors(0, BLOCK), guest.get_status(1)) == (bytes(BLOCK), PENDING)

    guest.start_queue(0, vhost.QUEUE_SIZE, vhost.DESCRIPTOR_ADDRESS, vhost.AVAILABLE_ADDRESS, vhost.USED_ADDRESS,
                      guest.kick)
    send_dirty_log(guest)
    if event == "submission":
        guest.submit_request(2, READ, 8, bytes(BLOCK))
    else:
        guest.send_message(vhost.SET_FEATURES, bytes(8))
    guest.wait_for_completions()
    assert other.read_sectors(0, BLOCK) == b"a" * BLOCK


def test_migration_of_a_paused_guest_waits_for_its_inherited_requests(cluster):
    gateway, guest = start_gateway(cluster, "--retry-timeout", "60s")
    gateway.kill()
    cluster.run("volume", "limit", "disk", "--iops", "5")
    for head in range(vhost.QUEUE_SIZE):
        guest.submit_request(head, WRITE, 8 * head, b"a" * BLOCK)
    gateway.start()
    guest.connect()
    send_dirty_log(guest)
    guest.send_message(vhost.SET_FEATURES, struct.pack("Q", vhost.LOG_ALL))
    guest.exchange_message(vhost.GET_FEATURES)
    assert guest.count_pending_requests() == 0


def test_restarted_gateway_does_not_repeat_a_write_that_has_taken_effect(cluster):
    gateway, guest = start_gateway(cluster, "--retry-timeout", "60s")
    other = connect_export(cluster.start_gateway("nbd"), "disk")
    vhost.execute_write_without_reply(cluster, guest, b"a" * BLOCK)
    wait_until(lambda: other.pread(BLOCK, 0) == b"a" * BLOCK, "the effect of the write")
    other.pwrite(b"b" * BLOCK, 0)
    gateway.kill()
    gateway.start()
    guest.connect()
    guest.wait_for_completions()
    assert (guest.get_status(1), other.pread(BLOCK, 0)) == (OK, b"b" * BLOCK)

    guest.submit_request(1, WRITE, 0, b"a" * BLOCK)
    guest.wait_for_completions()
    assert other.pread(BLOCK, 0) == b"a" * BLOCK


def test_write_with_a_tag_as_its_result_is_billed(cluster):
    cluster.run("volume", "create", "disk", "--kind", "block", "--size", "1M", "--tenant", "acme")
    guest = FrontEnd(VhostGateway(cluster).start().add_export("disk"))
    assert guest.execute_request(WRITE, 0, b"a" * BLOCK) == OK
    usage = cluster.run_json("tenant", "usage", "acme")
    assert (usage["request_count"], usage["received_bytes"]) == (1, BLOCK)


def store_many_results(cluster):
    """Leaves several times as many as one FindTag examines. Each connection has its own, one for each request."""
    gateway = UnixGateway(cluster).start()
    requests = b"".join(encode_write_request(index, BLOCK + index, b"x") for index in range(512))
    for _ in range(8):
        with run_raw_handshake(connect_unix_socket(gateway), "disk") as client:
            client.sendall(requests + DISCONNECT_REQUEST)
            assert len(client.makefile("rb").read()) == 512 * 16


@pytest.mark.parametrize("outcome", ["overwritten", "executed", "not_executed"])
def test_write_is_not_repeated_on_another_host(cluster, outcome):
    gateway, guest = start_gateway(cluster, "--retry-timeout", "60s")
    other = connect_export(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk")
    guest.submit_request(1, WRITE, 0, b"0" * BLOCK)  # Its stored result differs only by the submission index.
    guest.wait_for_completions()
    if outcome == "overwritten":
        store_many_results(cluster)
    if outcome == "not_executed":
        send_verb(cluster, "detach")
        guest.submit_request(1, WRITE, 0, b"a" * BLOCK)
        wait_until(lambda: guest.get_status(1) == vhost.STARTED, "the start of the write")
        gateway.kill()
        send_verb(cluster, "attach")
    else:
        vhost.execute_write_without_reply(cluster, guest, b"a" * BLOCK)
        wait_until(lambda: other.pread(BLOCK, 0) == b"a" * BLOCK, "the effect of the write")
        gateway.kill()
    if outcome != "executed":
        other.pwrite(b"b" * BLOCK, 0)
    cluster.kill(cluster.wait_until_healthy("disk")["owner"])
    guest.path = VhostGateway(cluster, "--retry-timeout", "60s", name="other").start().add_export("disk")
    guest.connect()
    guest.wait_for_completions()
    expected_status, expected_byte = (IO_ERROR, b"b") if outcome == "overwritten" else (OK, b"a")
    assert (guest.get_status(1), other.pread(BLOCK, 0)) == (expected_status, expected_byte * BLOCK)

    other.pwrite(b"c" * BLOCK, 0)
    guest.submit_request(1, WRITE, 0, b"a" * BLOCK)
    guest.wait_for_completions()
    assert (guest.get_status(1), other.pread(BLOCK, 0)) == (OK, b"a" * BLOCK)


@pytest.mark.parametrize("later_request_count", [0, vhost.QUEUE_SIZE], ids=["recent", "overtaken"])
@pytest.mark.parametrize("other_offset", [None, BLOCK, 0], ids=["sole_writer", "adjacent_write", "overwritten"])
def test_changed_write_overwrites_only_its_guest_on_another_host(cluster, other_offset, later_request_count):
    cluster.run("volume", "create", "disk", "--kind", "block", "--size", "96M", "--shard-size", "32M")
    gateway = VhostGateway(cluster, "--retry-timeout", "60s").start()
    guest = FrontEnd(gateway.add_export("disk"))
    other = connect_export(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk")
    assert guest.execute_request(WRITE, 0, bytes(BLOCK)) == OK
    shard = cluster.get_volume("disk")["shards"][1]
    verb_arguments = ["disk", "--shard", 1, "--node", shard["owner"], "--generation", shard["generation"]]
    cluster.run("verb", "detach", *verb_arguments)
    offset = 32 * MIB - BLOCK  # The write stays unfinished, since it ends in the second shard.
    guest.submit_request(1, WRITE, offset // 512, b"a" * 2 * BLOCK)
    wait_until(lambda: other.pread(BLOCK, offset) == b"a" * BLOCK, "the effect in the first shard")
    for _ in range(later_request_count):
        guest.submit_request(2, vhost.GET_ID, 0, bytes(20))
        guest.wait_for_completions(pending_count=1)
    gateway.kill()
    cluster.run("verb", "attach", *verb_arguments)
    guest.memory[vhost.get_slot(1) + vhost.DATA_OFFSET] = ord("c")
    if other_offset is not None:
        other.pwrite(b"b", offset - other_offset)
    guest.path = VhostGateway(cluster, "--retry-timeout", "60s", name="other").start().add_export("disk")
    guest.connect()
    guest.wait_for_completions()
    assert (guest.get_status(1), other.pread(1, offset)) == ((IO_ERROR, b"b") if other_offset == 0 else (OK, b"c"))


@pytest.mark.parametrize("is_overwritten", [False, True], ids=["intact", "overwritten"])
@pytest.mark.parametrize("executed_part", ["first_shard", "second_shard", "first_buffer"])
def test_write_that_has_run_in_part_is_finished_on_another_host(cluster, executed_part, is_overwritten):
    def send_shard_verb(verb):
        index = 0 if executed_part == "second_shard" else 1
        shard = cluster.get_volume("disk")["shards"][index]
        cluster.run("verb", verb, "disk", "--shard", index, "--node", shard["owner"], "--generation",
                    shard["generation"])

    def submit_request(head, request_type, offset, unit_count):
        """Every descriptor has the same buffer."""
        slot, flags = vhost.get_slot(head), vhost.HAS_NEXT | (vhost.IS_WRITABLE if request_type == READ else 0)
        struct.pack_into("IIQ", guest.memory, slot + header_offset, request_type, 0, offset // 512)
        guest.submit_descriptors(head, [
            (slot + header_offset, 16, vhost.HAS_NEXT, 1),
            *[(slot + vhost.SLOT_SIZE, unit, flags, index + 2) for index in range(unit_count)],
            (slot + header_offset + 16, 1, vhost.IS_WRITABLE, 0)])

    unit = 128 << 10  # The smallest buffer of the gateway.
    header_offset = 2 * BLOCK  # After the longest table of descriptors.
    status_address = vhost.get_slot(1) + header_offset + 16
    cluster.run("volume", "create", "disk", "--kind", "block", "--size", "96M", "--shard-size", "32M")
    gateway = VhostGateway(cluster, "--retry-timeout", "60s").start()
    guest = FrontEnd(gateway.add_export("disk"))
    other = connect_export(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk")
    offset = 0 if executed_part == "first_buffer" else 32 * MIB - unit
    executed_offset = offset + unit if executed_part == "second_shard" else offset
    assert guest.execute_request(WRITE, offset // 512, bytes(BLOCK)) == OK
    guest.memory[vhost.get_slot(2):vhost.get_slot(3)] = b"a" * unit
    send_shard_verb("detach")
    if executed_part == "first_buffer":
        owner = cluster.get_volume("disk")["owner"]
        submit_request(3, READ, 32 * MIB, 255)  # It leaves one buffer for the write.
        cluster.pause(owner)
        submit_request(1, WRITE, offset, 2)
        wait_until(lambda: guest.memory[status_address] == vhost.STARTED, "the start of the write", interval=0.001)
        for _ in range(2):  # The gateway's thread sends the write before its second reply.
            guest.exchange_message(vhost.GET_FEATURES)
        gateway.process.send_signal(signal.SIGSTOP)
        cluster.resume(owner)
    else:
        submit_request(1, WRITE, offset, 2)
    wait_until(lambda: other.pread(unit, executed_offset) == b"a" * unit, "the effect of one part")
    gateway.kill()
    send_shard_verb("attach")
    if is_overwritten:
        other.pwrite(b"b", executed_offset + unit - 1)
    assert other.pread(2 * unit, offset).count(0) == unit
    guest.path = VhostGateway(cluster, "--retry-timeout", "60s", name="other").start().add_export("disk")
    guest.connect()
    guest.wait_for_completions()
    status = guest.memory[status_address]
    if is_overwritten:
        assert (status, other.pread(1, executed_offset + unit - 1)) == (IO_ERROR, b"b")
    else:
        assert (status, other.pread(2 * unit, offset).count(b"a")) == (OK, 2 * unit)


@pytest.mark.parametrize("sector", [0, 8], ids=["identical_write", "other_sector"])
def test_stale_journal_record_does_not_suppress_a_later_write(cluster, sector):
    gateway, guest = start_gateway(cluster, "--retry-timeout", "60s")
    other = connect_export(cluster.start_gateway("nbd"), "disk")
    vhost.execute_write_without_reply(cluster, guest, b"a" * BLOCK)
    wait_until(lambda: other.pread(BLOCK, 0) == b"a" * BLOCK, "the effect of the write")
    gateway.kill()

    # The stores of a gateway of 0.5, which has no journal: it completes the write, and takes the next one.
    used_index = guest.available_index - 1
    guest.memory[vhost.get_slot(1) + vhost.STATUS_OFFSET] = OK
    struct.pack_into("4I", guest.memory, vhost.USED_ADDRESS + 4 + 8 * used_index, 1, 1, 1, 0xf4170001 + used_index)
    struct.pack_into("H", guest.memory, vhost.USED_ADDRESS + 2, used_index + 1)
    other.pwrite(b"b" * BLOCK, 0)
    guest.submit_request(1, WRITE, sector, b"a" * BLOCK)

    gateway.start()
    guest.connect()
    guest.wait_for_completions()
    assert (guest.get_status(1), other.pread(BLOCK, 512 * sector)) == (OK, b"a" * BLOCK)


@pytest.mark.parametrize("change", ["deletion", "restore", "takeover"])
def test_guest_keeps_its_content_and_its_fences_through_a_restart(cluster, change):
    def add_export():
        return gateway.add_export("disk", cluster.run_json("attachment", "show", "disk")["export"])

    cluster.create_volume("disk", size="1M")
    gateway = VhostGateway(cluster, "--exclusive", "first").start()
    guest = FrontEnd(add_export())
    assert guest.execute_request(WRITE, 0, b"a" * BLOCK) == OK
    gateway.kill()
    if change == "deletion":
        cluster.run("volume", "delete", "disk", "--force")
        cluster.create_volume("disk", size="1M")
    elif change == "restore":
        cluster.run("snapshot", "create", "disk@first")
        cluster.run("attachment", "reset", "disk")
        wait_until(lambda: cluster.run("snapshot", "restore", "disk@first", expected_status=None).returncode == 0,
                   "the lease to expire", 60)
    else:
        for holder in ("second", "first"):
            cluster.run("attachment", "take", "disk", "--holder", holder)
    gateway.start()
    add_export()
    guest.connect()
    assert guest.execute_request(WRITE, 0, b"b" * BLOCK) == IO_ERROR
    assert guest.execute_request(READ, 0, bytes(BLOCK)) == (OK if change == "takeover" else IO_ERROR)


def test_truncated_memory_stops_only_its_own_device(cluster):
    gateway, guest = start_gateway(cluster, "--threads", "1")
    assert guest.execute_request(WRITE, 0, b"a" * BLOCK) == OK
    os.ftruncate(guest.memory_file, vhost.get_slot(0) + vhost.DATA_OFFSET)
    guest.submit_head(0)  # The same write, whose data is now missing.
    wait_until(lambda: "has truncated" in gateway.log_file.read_text(), "the truncation to be reported")
    assert FrontEnd(guest.path).read_sectors(0, BLOCK) == b"a" * BLOCK


def store_large_request(guest, request_type, segment_count):
    """Stores an indirect table whose segments of 1 MiB all use the same memory. Returns its descriptor."""
    slot, flags = vhost.get_slot(0), vhost.HAS_NEXT | (vhost.IS_WRITABLE if request_type == READ else 0)
    struct.pack_into("IIQ", guest.memory, slot + vhost.DATA_OFFSET, request_type, 0, 0)
    descriptors = [(slot + vhost.DATA_OFFSET, 16, vhost.HAS_NEXT), *[(3 * MIB, MIB, flags)] * segment_count,
                   (slot + vhost.DATA_OFFSET + 16, 1, vhost.IS_WRITABLE)]
    for index, descriptor in enumerate(descriptors):
        struct.pack_into("QIHH", guest.memory, slot + 16 * index, *descriptor, index + 1)
    return struct.pack("QIHH", slot, 16 * len(descriptors), vhost.IS_INDIRECT, 0)


def test_request_above_the_announced_limits_is_served(cluster):
    cluster.create_volume("disk", size="64M")
    guest = FrontEnd(VhostGateway(cluster).start().add_export("disk"))
    other = connect_export(cluster.start_gateway("nbd"), "disk")

    def execute_large_request(request_type):
        guest.memory[:16] = store_large_request(guest, request_type, 40)
        guest.submit_head(0)
        guest.wait_for_completions()
        assert guest.memory[vhost.get_slot(0) + vhost.DATA_OFFSET + 16] == OK

    guest.memory[3 * MIB:] = content = os.urandom(MIB)
    execute_large_request(WRITE)
    assert [other.pread(MIB, index * MIB) == content for index in range(41)] == [True] * 40 + [False]
    other.pwrite(content := os.urandom(MIB), 39 * MIB)
    execute_large_request(READ)
    assert guest.memory[3 * MIB:] == content


def test_many_queues_share_the_buffers_of_their_device(cluster):
    def read_anonymous_bytes():
        return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{gateway.process.pid}/status").read_text())[1]) << 10

    cluster.create_volume("disk", size="64M")
    gateway = VhostGateway(cluster, "--retry-timeout", "10m").start()
    guest = FrontEnd(gateway.add_export("disk"))
    send_verb(cluster, "detach")
    initial_bytes = read_anonymous_bytes()
    for index in range(1, 33):
        address = MIB + 3 * BLOCK * index
        guest.memory[address:address + 16] = store_large_request(guest, WRITE, 31)
        struct.pack_into("HHH", guest.memory, address + BLOCK, 0, 1, 0)
        guest.start_queue(index, vhost.QUEUE_SIZE, address, address + BLOCK, address + 2 * BLOCK, guest.kick)
    assert guest.execute_request(vhost.GET_ID, 0, bytes(20)) == OK
    assert 32 * MIB <= read_anonymous_bytes() - initial_bytes < 256 * MIB


def test_single_socket_and_usage_errors(cluster):
    cluster.create_volume("disk", size="1M")
    path = cluster.root / "socket"
    for arguments in (["127.0.0.1:1"], [f"unix:{path}"], [f"unix:{path}", "--export", "disk/1"]):
        cluster.run("gateway", "vhost", "--listen", *arguments, expected_status=2)
    process = cluster.spawn("gateway", "vhost", "--listen", f"unix:{path}", "--export", "disk")
    assert process.stdout.readline().startswith("Serving")
    assert FrontEnd(path).read_sectors(0, BLOCK) == bytes(BLOCK)
    process.terminate()
    assert process.wait() == 0
