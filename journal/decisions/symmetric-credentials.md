# Credentials are derived keys, and TLS uses them as pre-shared keys

## Problem

Connections must authenticate both ends and a role, also where encryption is off (loopback, trusted fabrics). They are
opened on demand, so the handshake is on the path of a handoff, a failover and a scan of 1,000 nodes.

## Options

1. **X.509 certificates from a cluster authority.** Not built, so not measured. Each side would parse a certificate,
   verify two signatures and make one per connection. The unencrypted mode would need a second, hand-written signature
   handshake, or TLS followed by a downgrade. Certificates also expire by the clock. Their advantage, a separate secret
   per node, does not apply, since any node may send any verb to any other.
2. **A root key, with each credential's key derived from the digest of its grant.** Chosen. A node needs no list of
   credentials, the unencrypted handshake is a few HMACs, and TLS 1.3 takes the same key as an external PSK with X25519.
   Both modes share one hello, one error path and one round trip.

The first sketch sent the grant as the PSK identity. That is before encryption starts, so it would have shown volume
names on the network, and it made the unauthenticated message variable in size. The hello now carries a salted digest,
and the grant follows inside TLS.

Rotation could have closed the connections that used a retired key. That fails calls in progress with an unknown outcome
and looks like a crash to the failure detector, so a client instead sends a second `authenticate` frame in order with its
requests.

Changed files are found by `stat` at use. inotify allows 128 instances per user by default, fewer than a local cluster
has nodes, and a timer would wake idle nodes.

## Measurements

`build/rpc_benchmark` with glibc's allocator and no polling, three runs on a shared 32-core VM (load average 7). CPU is
that of both ends.

| | plain | TLS |
|---|---|---|
| connect, authenticate and call, CPU µs | 249, 359, 438 | 1,402, 1,530, 2,623 |
| 4 KiB call at depth 32, CPU µs | 3.8, 6.4, 7.0 | 11.9, 12.4, 12.7 |
| 1 MiB call, CPU µs | 850, 982, 988 | 1,852, 2,455, 2,547 |
| heap per idle connection, both ends and the client's transport | 11 kB | 43 kB |

A TLS handshake costs more than expected from the two X25519 operations alone. The profile shows `strcmp`, `do_name` and
read-write locks beside them, which is OpenSSL 3.0 looking algorithms up by name.

## Revoking each kind of credential

A review of what an operator could do about each leak found three holes: an API token and an S3 gateway's `cluster.secret`
could be replaced only by stopping every gateway and invalidating every S3 key at once, and each operator's workstation
held the root key. The options were compared on paper.

| question | chosen | rejected |
|---|---|---|
| A key per node | No. A leak is answered by the three-step rotation. | A node would hold `HMAC(root, node)` instead of the root, so every client needs one key per node, and adding a host means reissuing every credential. A compromised node could still send any verb. |
| Operators and gateways | An issued credential with the administrator role and no root key, revoked by name | |
| API tokens | A name in the token's text and MAC, and a deny list in `cluster.secret` | Rotation alone: one leaked token would cost every tenant's S3 key |
| `cluster.secret` | The same three steps. A gateway tries both secrets when a signature is not in its cache. | The secret's id inside the access key: issued keys have no room for it |
| NFS handles | Their key is kept | Rotating it makes every mount stale. The export rules are checked on every call, and an admitted client already chooses its uid, so the tag protects little. |

Nothing told an operator whether a step had reached every node, and a node two steps behind is cut off. Nodes now report
a digest of their files, and a step is refused while one differs.
