"""Reads of a tree's files of up to 4 KiB add nothing to the tenant's sent_bytes.

Promise: USE-1, USE-2; tenants.md: sent_bytes is "the data that clients have written and read".
Trigger: 500 files of 4,096 bytes are written through one mount and read through another.
Effect: 2,048,000 bytes are read, and 0 are billed. Web roots, source trees and mail directories consist mostly of such
    files.
Cause: the content of an inline file is in the reply's result (src/volume/file/data_commands.cpp), and
    src/volume/tenant_request.cpp counts only the reply's bulk data.
Control: files of 4,097 bytes.
"""

import os

from operator_common import IS_CONTROL, run_find, start_local_cluster

FILE_SIZE = 4097 if IS_CONTROL else 4096


def check_billing():
    cluster = start_local_cluster()
    cluster.run("volume", "create", "web", "--kind", "file", "--size", "100M", "--tenant", "acme")
    writer_path, reader_path = cluster.mount("web"), cluster.mount("web")
    for index in range(500):
        (writer_path / f"page{index}").write_bytes(os.urandom(FILE_SIZE))
    initial_bytes = cluster.run_json("tenant", "usage", "acme")["sent_bytes"]
    read_bytes = sum(len((reader_path / f"page{index}").read_bytes()) for index in range(500))
    billed_bytes = cluster.run_json("tenant", "usage", "acme")["sent_bytes"] - initial_bytes
    return billed_bytes != read_bytes, f"expected sent_bytes to grow by the {read_bytes} bytes read; saw {billed_bytes}"


run_find(check_billing)
