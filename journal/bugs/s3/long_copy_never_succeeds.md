# A long S3 copy always timed out

**Status:** fixed.

**Found by:** model-run testing.

**Symptom:** A CopyObject or UploadPartCopy that outlasted the client's read timeout failed, and so did each repeat.

**Cause:** The gateway sent nothing until the copy had ended.

**Fix:** A copy of over 1 MiB sends one byte of `HTTP/1.1` every 3 s. After 12 s it sends the status 200 and the XML declaration, and then
a space each second. A later error is the body.

**Failed attempts:** Sending the status after 3 s turned the 412 of a copy of 4 s into a 200 with an error. Ending the white space with
each attempt of a copy in place left the next attempt without bytes to prove its connection open.

**Test:** `test_slow_copy_starts_its_response_before_it_ends` in `tests/integration/test_long_running_gateway.py`.
