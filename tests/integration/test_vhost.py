"""The vhost-user-blk gateway, with a front end that the test controls. test_qemu_guest.py has real guests."""

import mmap
import os
import struct

import pytest

from harness import vhost, wait_until
from harness.gateway import freeze_gateway
from harness.vhost import IO_ERROR, OK, PENDING, READ, WRITE, FrontEnd, VhostGateway

BLOCK = 4096


def send_verb(cluster, verb):
    volume = cluster.get_volume("disk")
    cluster.run("verb", verb, "disk", "--node", volume["owner"], "--generation", volume["generation"])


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
    assert guest.get_status(1) in (PENDING, IO_ERROR)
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
