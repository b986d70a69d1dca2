"""A get ends early if its gateway stalls in the first second and the object is replaced, on nodes with little space.

Promise: buckets.md: "If the object is replaced or deleted meanwhile, the get keeps the old data for up to an hour." The
    same item admits this, and links a known issue that docs/known-issues.md does not list.
Trigger: the nodes have under 8 GiB free. A get of 64 MiB begins, its gateway is frozen for 6 s, and another gateway
    replaces the object. The control has the same stall and replacement after the get's third second.
Effect: the client gets status 200 and only a part of the body before the connection closes.
Cause: the get takes its lease only after a second, and the grace period is then 4 s (src/volume/bucket/blobs.cpp).
"""

import http.client
import os
import time

from known_common import IS_CONTROL, MIB, RETRY_OPTIONS, run_script, start_cluster


def check_promise():
    from harness.gateway import freeze_gateway
    from harness.s3 import S3Endpoint

    cluster = start_cluster()
    reader, writer = S3Endpoint(cluster, *RETRY_OPTIONS), S3Endpoint(cluster, *RETRY_OPTIONS)
    key = reader.create_bucket("data")
    client, content = writer.create_client(key), os.urandom(64 * MIB)
    client.put_object(Bucket="data", Key="key", Body=content)
    connection = reader.connect()
    connection.request("GET", "/data/key", headers=dict(reader.sign_request(key, "GET", "/data/key")[0].headers))
    response = connection.getresponse()
    time.sleep(3 if IS_CONTROL else 0)
    with freeze_gateway(reader.gateway):
        client.put_object(Bucket="data", Key="key", Body=b"new")
        time.sleep(6)
    try:
        body = response.read()
    except http.client.IncompleteRead as error:
        body = error.partial
    except ConnectionError:
        body = b""
    return body == content, f"expected the {len(content)} bytes of the old object; received {len(body)}"


run_script(check_promise)
