"""Writes that a full file tree refuses with EDQUOT are billed as requests and as received bytes.

Promise: USE-1; tenants.md: "Refused requests ... are not counted".
Trigger: a program keeps appending to a tree that has reached its size, through `fhv mount`.
Effect: 50 writes of 1,000,000 bytes fail and store nothing, and received_bytes grows by 50,000,000.
Cause: src/volume/tenant_request.cpp inspects the outcome only for buckets. A tree's errno is part of a successful
    reply.
Control: the tree is large enough, so the writes succeed.
"""

import errno
import os

from operator_common import IS_CONTROL, MIB, run_find, start_local_cluster

WRITE_SIZE = 1_000_000


def check_billing():
    cluster = start_local_cluster()
    cluster.run(
        "volume", "create", "logs", "--kind", "file", "--size", "200M" if IS_CONTROL else "10M", "--tenant", "acme"
    )
    path = cluster.mount("logs") / "log"
    path.write_bytes(os.urandom(10 * MIB - WRITE_SIZE // 2))
    initial_bytes = cluster.run_json("tenant", "usage", "acme")["received_bytes"]
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    written_bytes = refused_count = 0
    for _ in range(50):
        try:
            written_bytes += os.write(descriptor, os.urandom(WRITE_SIZE))
        except OSError as error:
            assert error.errno == errno.EDQUOT, error
            refused_count += 1
    assert IS_CONTROL or refused_count > 0
    billed_bytes = cluster.run_json("tenant", "usage", "acme")["received_bytes"] - initial_bytes
    return (
        billed_bytes != written_bytes,
        (
            f"expected received_bytes to grow by the {written_bytes} bytes written "
            f"({refused_count} writes refused); saw {billed_bytes}"
        ),
    )


run_find(check_billing)
