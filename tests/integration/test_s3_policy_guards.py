"""A policy tests what takes effect, and a refused request changes nothing and costs the tenant nothing."""

import http.client
import os
import re

import pytest

from harness.policies import get_status, make_statement, post_form, put_policy
from harness.s3 import S3Endpoint, expect_s3_error

REDIRECT_HEADER = "x-amz-website-redirect-location"
DELETION = "<Delete><Object><Key>a</Key></Object></Delete>"


@pytest.fixture(scope="module")
def endpoint(create_module_cluster):
    return S3Endpoint(create_module_cluster(4), "--retry-timeout", "60s", "--trusted-proxy", "127.0.0.1")


class Tenant:
    """Has one bucket with its own name, and the object `a`."""

    def __init__(self, endpoint, name):
        self.cluster, self.name = endpoint.cluster, name
        self.key = self.cluster.run_json("key", "create", "--tenant", name)
        self.client = endpoint.create_client(self.key)
        self.client.create_bucket(Bucket=name)
        self.client.put_object(Bucket=name, Key="a", Body=b"original")

    def allow_except(self, action, condition):
        put_policy(self.client, self.name, make_statement(self.name, ["s3:GetObject", action]),
                   make_statement(self.name, action, Effect="Deny", Condition=condition))

    def get_usage(self):
        usage = self.cluster.run_json("tenant", "usage", self.name)
        return usage["request_count"], usage["sent_bytes"]


@pytest.fixture
def tenant(endpoint):
    return Tenant(endpoint, f"tenant{os.urandom(4).hex()}")


def test_only_a_copy_has_a_copy_source(endpoint, tenant):
    tenant.allow_except("s3:PutObject", {"StringNotLike": {"s3:x-amz-copy-source": f"{tenant.name}/*"}})
    source = {"x-amz-copy-source": f"{tenant.name}/a"}
    assert endpoint.send_raw("PUT", f"/{tenant.name}/copy", source).status == 200
    assert post_form(endpoint, tenant.name, {"key": "a", **source}, b"other").status == 403
    assert endpoint.send_raw("POST", f"/{tenant.name}/a?uploads", source).status == 403
    assert endpoint.send_raw("GET", f"/{tenant.name}/a").body == b"original"


def test_header_with_two_values_is_refused(endpoint, tenant):
    tenant.allow_except("s3:PutObject", {"StringLike": {f"s3:{REDIRECT_HEADER}": "*other.invalid*"}})
    headers = {REDIRECT_HEADER: "https://other.invalid/"}
    assert endpoint.send_raw("PUT", f"/{tenant.name}/a?{REDIRECT_HEADER}=", headers).error_code == "InvalidArgument"
    connection = http.client.HTTPConnection(endpoint.gateway.address)
    connection.putrequest("PUT", f"/{tenant.name}/a")
    for name, value in [(REDIRECT_HEADER, ""), *headers.items(), ("Content-Length", "0")]:
        connection.putheader(name, value)
    connection.endheaders()
    assert connection.getresponse().status == 400
    long_location = {REDIRECT_HEADER: "https://" + "a" * 3000 + "@other.invalid/"}
    assert endpoint.send_raw("PUT", f"/{tenant.name}/a", long_location).status == 403
    assert endpoint.send_raw("PUT", f"/{tenant.name}/a?{REDIRECT_HEADER}=/b", {REDIRECT_HEADER: "/b"}).status == 200
    assert tenant.client.head_object(Bucket=tenant.name, Key="a")["WebsiteRedirectLocation"] == "/b"


def test_payload_condition_tests_the_hash_that_was_signed(endpoint, tenant):
    tenant.allow_except("s3:PutObject", {"StringEquals": {"s3:x-amz-content-sha256": "UNSIGNED-PAYLOAD"}})
    tenant.client.put_object(Bucket=tenant.name, Key="signed", Body=b"text")
    assert endpoint.send_raw("PUT", f"/{tenant.name}/a", body=b"text").status == 403
    url = tenant.client.generate_presigned_url("put_object", {"Bucket": tenant.name, "Key": "a"})
    assert endpoint.send_raw("PUT", url.removeprefix(endpoint.url), body=b"text").status == 403
    assert endpoint.send_signed(tenant.key, "PUT", f"/{tenant.name}/a?x-amz-content-sha256=x", body=b"").status == 403
    assert post_form(endpoint, tenant.name, {"key": "a", "x-amz-content-sha256": "x"}, b"text").status == 403


def test_anonymous_get_has_no_payload_hash(endpoint, tenant):
    tenant.allow_except("s3:GetObject", {"StringEquals": {"s3:x-amz-content-sha256": "UNSIGNED-PAYLOAD"}})
    assert get_status(endpoint, f"/{tenant.name}/a") == 200


def test_denied_key_leaves_a_batch_the_documented_budget(tenant):
    statement = make_statement(tenant.name, "s3:DeleteObject", Effect="Deny")
    statement["Resource"] = [f"arn:aws:s3:::{tenant.name}/*.x{index}" for index in range(60)]
    put_policy(tenant.client, tenant.name, statement)
    keys = [f"{index:04}".ljust(200, "a") for index in range(999)] + ["z.x0"]
    for _ in range(2):  # The gateway's thread has the policy only the second time.
        reply = tenant.client.delete_objects(Bucket=tenant.name, Delete={"Objects": [{"Key": key} for key in keys]})
        assert (len(reply["Deleted"]), [error["Key"] for error in reply["Errors"]]) == (999, ["z.x0"])


@pytest.mark.parametrize("address, status", [
    ("198.51.100.7:4711", 200), ("[2001:db8:1::7]:4711", 200), ("2001:db8:1::7", 200), ("192.0.2.7:4711", 403),
    ("[2001:db8:2::7]:4711", 403), ("unknown", 403)])
def test_denial_of_a_network_holds_for_every_forwarded_address(endpoint, tenant, address, status):
    tenant.allow_except("s3:GetObject", {"IpAddress": {"aws:SourceIp": ["192.0.2.0/24", "2001:db8:2::/48"]}})
    assert get_status(endpoint, f"/{tenant.name}/a", {"X-Forwarded-For": address}) == status


def test_denial_that_would_protect_nothing_is_refused(tenant):
    with expect_s3_error("MalformedPolicy"):
        tenant.allow_except("s3:DeleteObject", {"StringEquals": {"s3:ExistingObjectTag/protected": "true"}})


def test_header_does_not_make_a_batch_of_deletions_conditional(endpoint, tenant):
    tenant.allow_except("s3:DeleteObject", {"Null": {"s3:if-match": "true"}})
    assert endpoint.send_raw("POST", f"/{tenant.name}?delete", {"If-Match": "x"}, DELETION).status == 400
    assert get_status(endpoint, f"/{tenant.name}/a") == 200


@pytest.mark.parametrize("is_conditional", [False, True])
def test_batch_reports_its_denied_keys_at_a_gateway_that_lacks_the_policy(endpoint, tenant, is_conditional):
    etag = tenant.client.put_object(Bucket=tenant.name, Key="plain")["ETag"]
    put_policy(tenant.client, tenant.name, make_statement(tenant.name, "s3:DeleteObject", "/a", Effect="Deny"))
    condition = f"<ETag>{etag}</ETag>" if is_conditional else ""
    document = f"<Object><Key>plain</Key>{condition}</Object><Object><Key>a</Key></Object>"
    response = S3Endpoint(endpoint.cluster).send_signed(tenant.key, "POST", f"/{tenant.name}?delete",
                                                        body=f"<Delete>{document}</Delete>")
    assert response.status == 200
    assert b"<Deleted><Key>plain</Key>" in response.body and b"<Key>a</Key><Code>AccessDenied" in response.body
    assert [entry["Key"] for entry in tenant.client.list_objects_v2(Bucket=tenant.name)["Contents"]] == ["a"]


def test_denied_deletions_are_no_write(endpoint, tenant, tmp_path):
    """A write would resume the imported rule, which has expired every object."""
    cluster, name = endpoint.cluster, tenant.name
    put_policy(tenant.client, name, make_statement(name, "s3:DeleteBucket", "", Effect="Deny"))
    cluster.run("snapshot", "create", f"{name}@daily")
    tenant.client.put_bucket_lifecycle_configuration(Bucket=name, LifecycleConfiguration={"Rules": [
        {"Status": "Enabled", "Filter": {}, "Expiration": {"Date": "2020-01-01T00:00:00Z"}}]})
    with (tmp_path / "stream").open("w+b") as stream:
        cluster.run("snapshot", "export", f"{name}@daily", stdout=stream)
        cluster.run("volume", "delete", name, "--force")
        stream.seek(0)
        cluster.run("snapshot", "import", name, stdin=stream)
    initial_usage = tenant.get_usage()
    for _ in range(5):
        assert b"<Code>AccessDenied</Code>" in endpoint.send_raw("POST", f"/{name}?delete", body=DELETION).body
    assert tenant.get_usage() == initial_usage
    # Only an admitted client makes a bucket busy.
    cluster.run("snapshot", "restore", f"{name}@daily")
    assert tenant.client.get_object(Bucket=name, Key="a")["Body"].read() == b"original"


def test_stranger_costs_only_the_gets_that_an_acl_permits(endpoint, tenant):
    for key, acl in [("public", "public-read"), ("private", "private")]:
        tenant.client.put_object(Bucket=tenant.name, Key=key, Body=os.urandom(100_000), ACL=acl)
    for _ in range(4):  # Each thread of the gateway may cache it.
        tenant.client.get_object(Bucket=tenant.name, Key="private")["Body"].read()
    stranger = Tenant(endpoint, f"{tenant.name}-stranger")
    request_count, sent_bytes = tenant.get_usage()
    for key in ("private", "absent") * 5:
        assert get_status(endpoint, f"/{tenant.name}/{key}") == 403
        with expect_s3_error("AccessDenied"):
            stranger.client.copy_object(Bucket=stranger.name, Key="copy", CopySource=f"{tenant.name}/{key}")
    assert tenant.get_usage() == (request_count, sent_bytes)
    assert {get_status(endpoint, f"/{tenant.name}/public") for _ in range(3)} == {200}
    stranger.client.copy_object(Bucket=stranger.name, Key="copy", CopySource=f"{tenant.name}/public")
    assert tenant.get_usage() == (request_count + 4, sent_bytes + 400_000)


def test_error_quotes_only_a_part_of_a_long_value(endpoint, tenant):
    body = b"<Tagging><TagSet/>" + "ü>".encode() * 1_000_000 + b"</Tagging>"
    response = endpoint.send_signed(tenant.key, "PUT", f"/{tenant.name}/a?tagging", body=body)
    assert response.error_code == "MalformedXML" and len(response.body) < 10_000


@pytest.mark.parametrize("reference, status", [("&#128512;", 200), ("&#55357;&#56832;", 400), ("&#xDFFF;", 400)])
def test_setting_is_stored_only_if_it_can_be_read(endpoint, tenant, reference, status):
    document = (f"<CORSConfiguration><CORSRule><ID>{reference}</ID><AllowedOrigin>*</AllowedOrigin>"
                "<AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>")
    assert endpoint.send_signed(tenant.key, "PUT", f"/{tenant.name}?cors", body=document).status == status
    assert tenant.client.get_object(Bucket=tenant.name, Key="a")["Body"].read() == b"original"


def test_suspension_stops_the_redirects_of_a_website(endpoint, tenant):
    website = S3Endpoint(endpoint.cluster, "--retry-timeout", "60s", "--website")
    tenant.client.put_bucket_website(Bucket=tenant.name, WebsiteConfiguration={
        "RedirectAllRequestsTo": {"HostName": "other.invalid"}})
    headers = {"Host": f"{tenant.name}.localhost"}
    assert get_status(website, "/", headers) == 301
    endpoint.cluster.run("tenant", "suspend", tenant.name)
    assert get_status(website, "/", headers) == 403
    endpoint.cluster.run("tenant", "resume", tenant.name)
    assert get_status(website, "/", headers) == 301


def send_conditional_writes(endpoint, tenant, key, etag):
    """Returns the error code of each kind of anonymous write of `key`."""
    target, condition = f"/{tenant.name}/{key}", {"If-Match": etag}
    upload = {"Bucket": tenant.name, "Key": key}
    upload["UploadId"] = tenant.client.create_multipart_upload(**upload)["UploadId"]
    part_etag = tenant.client.upload_part(**upload, PartNumber=1, Body=b"part")["ETag"]
    parts = f"<Part><PartNumber>1</PartNumber><ETag>{part_etag}</ETag></Part>"
    batch = endpoint.send_raw("POST", f"/{tenant.name}?delete", {},
                              f"<Delete><Object><Key>{key}</Key><ETag>{etag}</ETag></Object></Delete>")
    responses = [
        endpoint.send_raw("PUT", target, condition, b"other"),
        endpoint.send_raw("PUT", target, {**condition, "x-amz-copy-source": f"{tenant.name}/source"}),
        endpoint.send_raw("POST", f"{target}?uploadId={upload['UploadId']}", condition,
                          f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>"),
        endpoint.send_raw("DELETE", target, condition),
        endpoint.send_raw("DELETE", f"{target}?versionId=null", condition), batch]
    return {re.search(rb"<Code>(\w+)<|$", response.body)[1] for response in responses}


@pytest.mark.parametrize("has_tag_condition", [False, True])
def test_write_tests_an_etag_only_with_permission_to_read(endpoint, tenant, has_tag_condition):
    name, client = tenant.name, tenant.client
    etag = client.head_object(Bucket=name, Key="a")["ETag"]
    for key in ("source", "shared"):
        client.put_object(Bucket=name, Key=key, Body=b"original", Tagging="shared=true")
    reads = ["s3:GetObject", "s3:GetObjectVersion"]
    put_policy(client, name, make_statement(name, ["s3:PutObject*", "s3:DeleteObject*", "s3:GetObjectTagging"]),
               make_statement(name, reads, Condition={"StringEquals": {"s3:ExistingObjectTag/shared": "true"}})
               if has_tag_condition else make_statement(name, reads, "/s*"))
    for guess in ('"0"', etag):
        assert send_conditional_writes(endpoint, tenant, "a", guess) == {b"AccessDenied"}
    assert client.get_object(Bucket=name, Key="a")["Body"].read() == b"original"

    assert send_conditional_writes(endpoint, tenant, "shared", '"0"') == {b"PreconditionFailed"}
    assert endpoint.send_raw("PUT", f"/{name}/shared", {"If-Match": etag}, b"other").status == 200
    assert endpoint.send_signed(tenant.key, "PUT", f"/{name}/a", {"If-Match": etag}, b"other").status == 200
    assert endpoint.send_raw("PUT", f"/{name}/a", {"If-None-Match": "*"}, b"other").status == 412
    assert endpoint.send_raw("DELETE", f"/{name}/a", {"If-Match": "*"}).status == 204
    expected_status = 403 if has_tag_condition else 404
    assert endpoint.send_raw("PUT", f"/{name}/spare", {"If-Match": etag}, b"other").status == expected_status
