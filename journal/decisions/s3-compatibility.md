# What "never ignored" costs with real clients

## Decision

Query parameters and `x-amz-*` headers are checked against lists of what is implemented. With a list of what is not, a
future `PUT /key?feature` would replace the object with an XML document. The cost is that a client which starts to send
a harmless header by default is refused until the list has it.

## What went wrong

- That cost came at once. Debian's AWS CLI 2.9 passed, and 2.36.47 failed every server-side copy, because it sends
  `x-amz-object-annotation-directive: EXCLUDE`. Comparing the lists with botocore 1.43's service model found no other
  default. `FHV_TEST_AWS_CLI` runs the client test with another version; repeat that with new releases.
- The HTTP server sent no `100 Continue` for an empty body, which RFC 9110 allows. botocore 1.29 then keeps that
  response's status line, misreads the response to the next put on the connection, and hangs. The test of empty objects
  had passed, because its next request was a copy.
- The JavaScript test resent a streamed put three times with no delay, and all three fell into one handoff. The SDK
  cannot resend a stream itself, so such callers need `--retry-timeout` or a backoff of their own.

## Found by reading

- pugixml's writer leaves a carriage return unescaped, and its parser ends a string at `&#0;`. The first lists a wrong key
  and the second would delete one. Responses use a small writer, and such references are refused.
- Debian 12 has no static ISA-L, and its version lacks CRC-64/NVME, so one table-driven class serves the three CRCs.

Also run, outside the test suite's defaults: boto3 1.43.107 on every boto3 test, and rclone 1.73.3.
