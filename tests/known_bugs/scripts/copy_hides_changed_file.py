"""An object is dated after a copy of its predecessor, so it is newer than a file that changed earlier in its upload.

`aws s3 sync` then skips that file. With --control, nothing copies the predecessor.
"""

import time

from gateway_harness import S3_ADDRESS, create_s3_client, log_message, run_script

OBJECT = {"Bucket": "data", "Key": "report"}


def run_scenario(cluster, is_control):
    cluster.start_nodes(3)
    key = cluster.run_json("key", "create", "--tenant", "acme")
    cluster.start_server("gateway", "s3", "--listen", S3_ADDRESS)
    client = create_s3_client(key)
    client.create_bucket(Bucket="data")
    client.put_object(**OBJECT, Body=b"old")
    upload_id = client.create_multipart_upload(**OBJECT)["UploadId"]
    etag = client.upload_part(**OBJECT, UploadId=upload_id, PartNumber=1, Body=b"new")["ETag"]
    time.sleep(2)
    change_time = time.time()
    time.sleep(2)
    if not is_control:
        client.copy_object(Bucket="data", Key="backup", CopySource=OBJECT)
    client.complete_multipart_upload(**OBJECT, UploadId=upload_id,
                                     MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    lead_seconds = client.head_object(**OBJECT)["LastModified"].timestamp() - change_time
    log_message(f"the object is dated {lead_seconds:+.1f} s from the change of its file")
    return lead_seconds > 0


run_script(run_scenario)
