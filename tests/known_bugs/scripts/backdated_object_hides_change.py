"""An object is dated at the start of its upload, so readers take it for unchanged.

`aws s3 sync` between two buckets never copies it.
With --control the upload starts after the reader has seen the old content.
"""

import time

from gateway_harness import S3_ADDRESS, create_s3_client, log_message, run_program, run_script

OBJECT = {"Bucket": "data", "Key": "report"}


def run_scenario(cluster, is_control):
    cluster.start_nodes(3)
    key = cluster.run_json("key", "create", "--tenant", "acme")
    cluster.start_server("gateway", "s3", "--listen", S3_ADDRESS)
    client = create_s3_client(key)
    for name in ("data", "backup"):
        client.create_bucket(Bucket=name)

    def start_upload():
        upload_id = client.create_multipart_upload(**OBJECT)["UploadId"]
        etag = client.upload_part(**OBJECT, UploadId=upload_id, PartNumber=1, Body=b"new")["ETag"]
        return {"UploadId": upload_id, "MultipartUpload": {"Parts": [{"PartNumber": 1, "ETag": etag}]}}

    def sync_buckets():
        environment = {"PATH": "/usr/bin:/bin", "HOME": str(cluster.root_directory), "AWS_REGION": "us-east-1",
                       "AWS_ACCESS_KEY_ID": key["access_key"], "AWS_SECRET_ACCESS_KEY": key["secret_key"],
                       "AWS_EC2_METADATA_DISABLED": "true"}
        run_program("aws", "--endpoint-url", f"http://{S3_ADDRESS}", "s3", "sync", "s3://data", "s3://backup",
                    env=environment)

    client.put_object(**OBJECT, Body=b"old")
    upload = None if is_control else start_upload()
    time.sleep(2)
    sync_buckets()
    time.sleep(2)
    client.complete_multipart_upload(**OBJECT, **(upload or start_upload()))
    sync_buckets()
    content = client.get_object(Bucket="backup", Key="report")["Body"].read()
    log_message(f"after the second sync, the backup holds {content}")
    return content != b"new"


run_script(run_scenario)
