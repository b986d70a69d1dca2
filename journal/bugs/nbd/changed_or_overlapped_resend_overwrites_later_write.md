# A resend with a changed buffer or an overlapping write overwrote a later write

**Status:** fixed.

**Found by:** a model's review of the resend journal and of the vhost gateway's tags, and then raw clients.

**Symptom:** After a gateway's crash, a write ran again over another machine's later one, if the guest had changed its buffer or overlapped it with another write.
The first also happened on the destination of a vhost migration.

**Cause:** The gateways recognized a resend by its data, and could not tell the client's own later write from another's.

**Fix:** The write names the earlier ones of its range, and the owner refuses it if another writer may have changed that range since
([nbd-resends.md](../../decisions/nbd-resends.md#overlapping-writes-and-changed-buffers)). A vhost tag has the request's ring index instead of its data ([vhost-restarts.md](../../decisions/vhost-restarts.md)).

**Cost:** The key `last_writer` in each shard, one lookup for each write, and about 12 bytes in its command and in its stored result. On a disk with several writers, one of the first writes
after an interruption can get `EIO`.

**Test:** `test_resend_of_an_overlapped_write_overwrites_only_its_own_client` and `test_resend_with_a_changed_buffer_overwrites_only_its_own_client` in
`tests/integration/test_nbd_resends.py`, and `test_changed_write_overwrites_only_its_guest_on_another_host` in `tests/integration/test_vhost.py`.
