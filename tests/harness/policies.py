"""Bucket policies, and the requests of those whom they admit."""

import json


def make_statement(bucket, action="s3:GetObject", resource="/*", **elements):
    return {"Effect": "Allow", "Principal": "*", "Action": action, "Resource": f"arn:aws:s3:::{bucket}{resource}",
            **elements}


def put_policy(client, bucket, *statements):
    client.put_bucket_policy(Bucket=bucket, Policy=json.dumps({"Version": "2012-10-17", "Statement": statements}))


def get_status(endpoint, target, headers=None):
    return endpoint.send_raw("GET", target, headers).status


def post_form(endpoint, bucket, fields, content, trailer=b""):
    parts = [f'--edge\r\nContent-Disposition: form-data; name="{name}"\r\n\r\n{value}\r\n'.encode()
             for name, value in fields.items()]
    parts += [b'--edge\r\nContent-Disposition: form-data; name="file"; filename="a;b.bin"\r\n\r\n', content, b"\r\n",
              trailer, b"--edge--\r\n"]
    return endpoint.send_raw("POST", f"/{bucket}", {"Content-Type": "multipart/form-data; boundary=edge"},
                             b"".join(parts))
