"""A tenant's usage counters bill one S3 request several times, and bill bytes that the client never received.

Promise: USE-1; docs/runbooks/tenants.md#usage: request_count is "S3's gets, puts, parts, deletions and pages of
    listings", sent_bytes "the data that clients have ... read", and "the counters never include a write twice".
Trigger: No fault. UploadPart; PutObjectTagging; one page of a listing of a split bucket; a get that is answered 304.
Effect: Each part and each change of tags counts as two requests. One page counts once per range (30 or more here). Each
    304 for a large object counts 1 MiB of sent_bytes.
Cause: src/volume/tenant_request.cpp counts the gateway's commands, not requests: the ListParts before each part
    (src/gateway/s3/put_operations.cpp), the GetObject before each update, and each range's ListEntries. The gateway
    evaluates a get's conditions only after the owner has sent and counted the first chunk
    (src/gateway/s3/object_operations.cpp). --control measures only plain puts and gets.
"""

import random

from bucket_common import IS_CONTROL, MIB, S3Client, list_ranges, run_script, start_gateway


def check_promise(cluster):
    cluster.start_all(3)
    key = cluster.run_json("key", "create", "--tenant", "acme")
    cluster.run("volume", "create", "photos", "--kind", "bucket", "--tenant", "acme", "--shard-size", "256K")
    client = S3Client(start_gateway(cluster, "--retry-timeout", "30s").address, key, "photos")
    for _ in range(500):
        client.put_object(f"{random.getrandbits(48):012x}", bytes(10_000))
    etag = client.put_object("large", bytes(3 * MIB)).headers["etag"]
    upload_id = client.create_upload("upload")
    print(f"{len(list_ranges(cluster, 'photos'))} ranges")

    def read_counters():
        document = cluster.run_json("tenant", "usage", "acme")
        usage = document.get("tenants", [document])[0]
        return usage["request_count"], usage["sent_bytes"]

    def format_tags(index):
        return f"<Tagging><TagSet><Tag><Key>a</Key><Value>{index}</Value></Tag></TagSet></Tagging>".encode()

    requests = {"put": lambda index: ("PUT", "small", None, b"data"), "get": lambda index: ("GET", "large")}
    if not IS_CONTROL:
        requests |= {
            "part": lambda index: ("PUT", "upload", {"uploadId": upload_id, "partNumber": index + 1}, b"data"),
            "tagging": lambda index: ("PUT", "small", {"tagging": ""}, format_tags(index)),
            "listing page": lambda index: ("GET", "", {"list-type": 2}),
            "conditional get": lambda index: ("GET", "large", None, None, {"if-none-match": etag}),
        }
    failures = []
    for name, make_request in requests.items():
        before = read_counters()
        responses = [client.send_request(*make_request(index)) for index in range(10)]
        assert all(response.status in (200, 304) for response in responses), responses
        request_count, sent_bytes = (end - start for start, end in zip(before, read_counters()))
        body_bytes = sum(len(response.body) for response in responses)
        print(f"10 x {name}: request_count +{request_count}, sent_bytes +{sent_bytes} for bodies of {body_bytes} bytes")
        if request_count > 10 or sent_bytes > body_bytes + 10_000:
            failures.append(name)
    return bool(failures), f"expected each request to count once, with only the bytes sent; saw more for {failures}"


run_script(check_promise)
