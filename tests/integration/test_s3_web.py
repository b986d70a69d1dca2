"""Public buckets, policies, CORS, forms and websites."""

import os
import urllib.parse

import boto3
import botocore.config
import pytest
from selenium.webdriver.common.by import By

from harness import wait_until
from harness.browser import open_browser
from harness.policies import get_status, make_statement, post_form, put_policy
from harness.s3 import S3Endpoint, expect_s3_error, move_continuously

RETRY_OPTIONS = ("--retry-timeout", "60s")
UPLOAD_SCRIPT = """const [url, done] = arguments;
fetch(url, {method: "PUT", body: "from a script"}).then(
    response => done([response.status, response.headers.get("ETag")]), error => done(error.name));"""


@pytest.fixture(scope="module")
def endpoint(create_module_cluster):
    return S3Endpoint(create_module_cluster(4), *RETRY_OPTIONS)


@pytest.fixture(scope="module")
def other_endpoint(endpoint):
    return S3Endpoint(endpoint.cluster, *RETRY_OPTIONS, "--trusted-proxy", "127.0.0.1")


@pytest.fixture(scope="module")
def website(endpoint):
    return S3Endpoint(endpoint.cluster, *RETRY_OPTIONS, "--website")


@pytest.fixture(scope="module")
def owner_key(endpoint):
    return endpoint.cluster.run_json("key", "create", "--tenant", "owner")


@pytest.fixture(scope="module")
def owner(endpoint, owner_key):
    return endpoint.create_client(owner_key)


def test_settings_hold_at_every_gateway_and_range(endpoint, other_endpoint, owner):
    endpoint.cluster.run("volume", "create", "split", "--kind", "bucket", "--tenant", "owner", "--shard-size", "1M")
    keys = [f"{index * 37 % 100:02}" for index in range(100)]
    for key in keys:
        owner.put_object(Bucket="split", Key=key, Body=os.urandom(32 << 10))
    assert len(endpoint.cluster.get_volume("split")["shards"]) > 2

    def get_statuses():
        return {get_status(other_endpoint, f"/split/{key}") for key in keys[:12]}

    with move_continuously(endpoint.cluster, "split"):
        for _ in range(3):
            assert get_statuses() == {403}
            put_policy(owner, "split", make_statement("split"))
            assert get_statuses() == get_statuses() == {200}
            owner.put_public_access_block(Bucket="split",
                                          PublicAccessBlockConfiguration={"RestrictPublicBuckets": True})
            assert get_statuses() == {403}
            owner.delete_public_access_block(Bucket="split")
            assert get_statuses() == {200}
            owner.delete_bucket_policy(Bucket="split")


def test_acl_and_tag_changes_reach_cached_objects(endpoint, other_endpoint, owner):
    owner.create_bucket(Bucket="acls")
    assert [get_status(other_endpoint, target) for target in ("/", "/acls", "/acls/a", "/absent/a")] == [
        403, 403, 403, 404]
    for key, acl in [("public", "public-read"), ("private", "private")]:
        owner.put_object(Bucket="acls", Key=key, Body=b"x" * 5000, ACL=acl, Tagging="level=1")
    for _ in range(4):
        assert [get_status(other_endpoint, f"/acls/{key}") for key in ("public", "private", "absent")] == [
            200, 403, 403]
    assert get_status(other_endpoint, "/acls/public?response-content-type=text/html") == 400
    assert other_endpoint.send_raw("DELETE", "/acls/public").status == 403
    owner.put_object_acl(Bucket="acls", Key="public", ACL="private")
    assert get_status(other_endpoint, "/acls/public") == 403
    put_policy(owner, "acls", make_statement("acls", Condition={"StringEquals": {"s3:ExistingObjectTag/level": "1"}}))
    assert {get_status(other_endpoint, "/acls/private") for _ in range(4)} == {200}
    owner.delete_object_tagging(Bucket="acls", Key="private")
    assert {get_status(other_endpoint, "/acls/private") for _ in range(4)} == {403}
    owner.put_bucket_acl(Bucket="acls", ACL="public-read")
    assert [get_status(other_endpoint, target) for target in ("/acls", "/acls/absent", "/acls?policy")] == [
        200, 404, 403]
    owner.put_public_access_block(Bucket="acls", PublicAccessBlockConfiguration={"BlockPublicAcls": True})
    with expect_s3_error("AccessDenied"):
        owner.put_object(Bucket="acls", Key="new", ACL="public-read")


def test_only_a_trusted_proxy_states_the_address(endpoint, other_endpoint, owner):
    owner.create_bucket(Bucket="office")
    owner.put_object(Bucket="office", Key="a")
    put_policy(owner, "office", make_statement("office", Condition={
        "IpAddress": {"aws:SourceIp": "192.0.2.0/24"}, "Bool": {"aws:SecureTransport": True}}))
    for gateway, addresses, protocol, status in [
            (other_endpoint, "192.0.2.7", "https", 200), (endpoint, "192.0.2.7", "https", 403),
            (other_endpoint, "192.0.2.7", "http", 403), (other_endpoint, "192.0.2.7, 198.51.100.1", "https", 403)]:
        assert get_status(gateway, "/office/a", {"X-Forwarded-For": addresses, "X-Forwarded-Proto": protocol}) == status


def test_policy_admits_another_tenant_and_restricts_own_keys(endpoint, other_endpoint, owner):
    owner.create_bucket(Bucket="shared")
    guest_key = endpoint.cluster.run_json("key", "create", "--tenant", "guest")
    backup_key = endpoint.cluster.run_json("key", "create", "--volume", "shared")
    guest, backup = other_endpoint.create_client(guest_key), other_endpoint.create_client(backup_key)
    backup.put_object(Bucket="shared", Key="kept", Body=b"data")
    put_policy(owner, "shared",
               make_statement("shared", "s3:*", "/guest/*", Principal={"AWS": "arn:aws:iam::guest:root"}),
               make_statement("shared", ["s3:Delete*", "s3:PutBucketPolicy"], "*", Effect="Deny",
                              Principal={"AWS": f"arn:aws:iam:::user/{backup_key['access_key']}"}))
    guest.put_object(Bucket="shared", Key="guest/a", Body=os.urandom(3 << 20))
    for call in [lambda: guest.copy_object(Bucket="shared", Key="guest/b", CopySource="shared/kept"),
                 lambda: guest.list_objects(Bucket="shared"), lambda: backup.delete_object(Bucket="shared", Key="kept"),
                 lambda: backup.delete_bucket_policy(Bucket="shared")]:
        with expect_s3_error("AccessDenied"):
            call()
    reply = guest.delete_objects(Bucket="shared", Delete={"Objects": [{"Key": "kept"}, {"Key": "guest/a"}]})
    assert [entry["Key"] for entry in reply["Errors"] + reply["Deleted"]] == ["kept", "guest/a"]
    assert [entry["Key"] for entry in owner.list_objects(Bucket="shared")["Contents"]] == ["kept"]
    endpoint.cluster.run("key", "revoke", guest_key["access_key"])
    with expect_s3_error("InvalidAccessKeyId"):
        guest.put_object(Bucket="shared", Key="guest/a")


def test_absent_settings_and_object_attributes(endpoint, owner, owner_key):
    owner.create_bucket(Bucket="plain")
    for name in ["policy", "cors", "website", "tagging", "encryption", "lifecycle", "object-lock", "replication",
                 "publicAccessBlock", "ownershipControls", "metrics&id=1"]:
        assert endpoint.send_signed(owner_key, "GET", f"/plain?{name}").status == 404, name
    for name in ["logging", "requestPayment", "accelerate", "notification", "versioning", "inventory", "policyStatus"]:
        assert endpoint.send_signed(owner_key, "GET", f"/plain?{name}").status == 200, name
    with expect_s3_error("NotImplemented"):
        owner.put_object(Bucket="plain", Key="a", ServerSideEncryption="AES256")
    upload = {"Bucket": "plain", "Key": "a"}
    upload["UploadId"] = owner.create_multipart_upload(**upload, Tagging="a%26=%3C1",
                                                       ChecksumAlgorithm="SHA256")["UploadId"]
    parts = []
    for number, size in enumerate([5 << 20, 7], 1):
        reply = owner.upload_part(**upload, PartNumber=number, Body=os.urandom(size), ChecksumAlgorithm="SHA256")
        parts.append({"PartNumber": number, "ETag": reply["ETag"], "ChecksumSHA256": reply["ChecksumSHA256"]})
    owner.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    reply = owner.get_object_attributes(Bucket="plain", Key="a", ObjectAttributes=["ObjectParts", "ObjectSize"],
                                        PartNumberMarker=1)
    assert reply["ObjectSize"] == (5 << 20) + 7
    assert reply["ObjectParts"]["Parts"] == [{"PartNumber": 2, "Size": 7, "ChecksumSHA256": parts[1]["ChecksumSHA256"]}]
    owner.copy_object(Bucket="plain", Key="b", CopySource="plain/a")
    assert owner.get_object_tagging(Bucket="plain", Key="b")["TagSet"] == [{"Key": "a&", "Value": "<1"}]


@pytest.mark.parametrize("signature_version", ["s3v4", "s3"])
def test_form_stores_exactly_its_file(endpoint, owner, owner_key, signature_version):
    name = f"forms-{signature_version}"
    endpoint.cluster.run("volume", "create", name, "--kind", "bucket", "--tenant", "owner", "--shard-size", "2M")
    signer = boto3.Session(owner_key["access_key"], owner_key["secret_key"], region_name="us-east-1").client(
        "s3", endpoint_url=endpoint.url, config=botocore.config.Config(signature_version=signature_version))
    fields = signer.generate_presigned_post(name, "up/${filename}",
                                            Conditions=[["content-length-range", 1, 3 << 20]])["fields"]
    trailer = b'--edge\r\nContent-Disposition: form-data; name="submit"\r\n\r\n' + b"x" * 3000 + b"\r\n"
    for size in (3 << 20, 1, (1 << 20) - 100, (128 << 10) - 100, (2 << 20) + 5):
        content = (os.urandom(size) + b"\r\n--edg")[-size:]
        assert post_form(endpoint, name, fields, content, trailer).status == 204
        assert owner.get_object(Bucket=name, Key="up/a;b.bin")["Body"].read() == content
    for changed_fields, size, code in [({}, 0, "EntityTooSmall"), ({}, (3 << 20) + 1, "EntityTooLarge"),
                                       ({"key": "other"}, 1, "AccessDenied"),
                                       ({"acl": "public-read"}, 1, "AccessDenied"),
                                       ({"policy": "e30="}, 1, "SignatureDoesNotMatch")]:
        assert post_form(endpoint, name, {**fields, **changed_fields}, b"x" * size).error_code == code
    assert post_form(endpoint, name, {"key": "anonymous"}, b"x").error_code == "AccessDenied"
    assert owner.get_object(Bucket=name, Key="up/a;b.bin")["Body"].read() == content


def test_website_routes(owner, website):
    name = "www.example.test"
    owner.create_bucket(Bucket=name)

    def get_page(target):
        response = website.send_raw("GET", target, {"Host": name})
        return response.status, response.getheader("Location") or response.body.decode().split("\n")[0]

    for key in ("index.html", "docs/index.html", "error.html"):
        owner.put_object(Bucket=name, Key=key, Body=key.encode())
    owner.put_object(Bucket=name, Key="moved", WebsiteRedirectLocation="/docs/")
    assert get_page("/") == (404, "404 NoSuchWebsiteConfiguration")
    owner.put_bucket_website(Bucket=name, WebsiteConfiguration={
        "IndexDocument": {"Suffix": "index.html"}, "ErrorDocument": {"Key": "error.html"},
        "RoutingRules": [{"Condition": {"KeyPrefixEquals": "old/"}, "Redirect": {"ReplaceKeyPrefixWith": "docs/"}}]})
    assert get_page("/") == (403, "403 AccessDenied")
    put_policy(owner, name, make_statement(name, ["s3:GetObject", "s3:ListBucket"], "*"))
    for target, expected in {"/?acl": (200, "index.html"), "/docs/": (200, "docs/index.html"), "/docs": (302, "/docs/"),
                             "/absent": (404, "error.html"), "/moved": (301, "/docs/"),
                             "/old/a%20b": (301, f"http://{name}/docs/a%20b")}.items():
        assert get_page(target) == expected
    owner.put_bucket_website(Bucket=name, WebsiteConfiguration={
        "RedirectAllRequestsTo": {"HostName": "example.test", "Protocol": "https"}})
    assert {get_page("/docs/") for _ in range(4)} == {(301, "https://example.test/docs/")}
    owner.delete_bucket_website(Bucket=name)
    assert get_page("/index.html")[0] == 404


def test_browser_uploads_from_a_public_site_while_it_moves(endpoint, owner, website, tmp_path):
    owner.create_bucket(Bucket="site")
    origin = f"http://site.localhost:{website.gateway.port}"
    redirect = {"success_action_redirect": f"{origin}/done.html"}
    form = owner.generate_presigned_post("site", "uploads/${filename}", Fields=dict(redirect), Conditions=[redirect])
    inputs = "".join(f'<input type="hidden" name="{name}" value="{value}">' for name, value in form["fields"].items())
    pages = {"index.html": f'<meta charset="utf-8"><form method="post" enctype="multipart/form-data" '
                           f'action="{form["url"]}">{inputs}<input type="file" name="file">'
                           '<input type="submit" name="send"></form>',
             "done.html": "<title>done</title>"}
    for key, text in pages.items():
        owner.put_object(Bucket="site", Key=key, Body=text, ContentType="text/html", ACL="public-read")
    owner.put_bucket_website(Bucket="site", WebsiteConfiguration={"IndexDocument": {"Suffix": "index.html"}})
    path = tmp_path / "phötö 1.jpg"
    path.write_bytes(os.urandom(5_000_000))
    put_url = owner.generate_presigned_url("put_object", {"Bucket": "site", "Key": "script"})
    with move_continuously(endpoint.cluster, "site"), open_browser(tmp_path / "profile") as browser:
        browser.get(origin)
        browser.find_element(By.NAME, "file").send_keys(str(path))
        browser.find_element(By.NAME, "send").click()
        wait_until(lambda: browser.title == "done", "the redirect after the upload", 120)
        key, = urllib.parse.parse_qs(urllib.parse.urlsplit(browser.current_url).query)["key"]
        assert key == f"uploads/{path.name}"
        assert owner.get_object(Bucket="site", Key=key)["Body"].read() == path.read_bytes()
        assert browser.execute_async_script(UPLOAD_SCRIPT, put_url) == "TypeError"
        owner.put_bucket_cors(Bucket="site", CORSConfiguration={"CORSRules": [
            {"AllowedOrigins": [origin], "AllowedMethods": ["PUT"], "ExposeHeaders": ["ETag"]}]})
        assert browser.execute_async_script(UPLOAD_SCRIPT, put_url) == [
            200, owner.head_object(Bucket="site", Key="script")["ETag"]]
        assert browser.execute_async_script(UPLOAD_SCRIPT, put_url.replace("/script", "/other"))[0] == 403


def test_anonymous_requests_are_billed_and_suspended(endpoint, website):
    cluster = endpoint.cluster
    client = endpoint.create_client(cluster.run_json("key", "create", "--tenant", "publisher"))
    client.create_bucket(Bucket="billed", ACL="public-read")
    client.put_object(Bucket="billed", Key="index.html", Body=b"x" * 50_000, ACL="public-read")
    client.put_bucket_website(Bucket="billed", WebsiteConfiguration={"IndexDocument": {"Suffix": "index.html"}})

    def get_statuses():
        return {status for _ in range(5) for status in (get_status(endpoint, "/billed/index.html"),
                                                        get_status(website, "/", {"Host": "billed.localhost"}))}

    assert get_statuses() == {200}
    wait_until(lambda: cluster.run_json("tenant", "usage", "publisher")["sent_bytes"] == 500_000, "the bill")
    cluster.run("tenant", "suspend", "publisher")
    assert get_statuses() == {403}
    assert endpoint.send_raw("HEAD", "/billed").status == 403
    cluster.run("tenant", "resume", "publisher")
    assert get_statuses() == {200}


def test_health_follows_the_nodes(create_cluster):
    endpoint = S3Endpoint(create_cluster(3))
    assert get_status(endpoint, "/-/health") == 200
    for node in ("n0", "n1", "n2"):
        endpoint.cluster.kill(node)
    wait_until(lambda: get_status(endpoint, "/-/health") == 503, "the gateway to report the outage")
    endpoint.cluster.run("cluster", "start", "n1")
    wait_until(lambda: get_status(endpoint, "/-/health") == 200, "the gateway to report the node")
