"""While one disk is unavailable, its snapshots stop counting, so a tenant's token creates volumes far above its
total quota.

Promise: TEN-1; tenants.md: "A creation ... that would exceed the quota is refused with no_space", and a token's
    snapshot "counts with all that it can come to hold".
Trigger: a disk of 10 MiB and three snapshots of the token fill a quota of 40 MiB. The disk's owner and mirror are down.
    The token creates a disk of 30 MiB: the refused hold starts a recount, which admits it. The tenant ends at 70 of 40
    MiB.
Cause: src/fleet/tenant_sizes.cpp, fetch_charged_bytes, replaces the charges of an unreadable catalog with the stored
    snapshot bytes (0 here), and recount_tenant_sizes stores that lower sum in the key volume.
Control: no node is killed.
"""

from tenant_common import IS_CONTROL, MIB, call_api, run_find, start_local_cluster


def check_quota():
    cluster = start_local_cluster()
    address = cluster.get_process("orchestrator")["url"].removeprefix("http://")
    cluster.run("tenant", "quota", "acme", "--total-size", "40M")
    token = cluster.run("orchestrator", "token", "--tenant", "acme", "--name", "portal").stdout.strip()
    key_volume = cluster.get_volume("tenant_keys.acme")
    key_members = {key_volume[role] for role in ("owner", "mirror", "witness")}
    owner, mirror = sorted({f"n{index}" for index in range(6)} - key_members)[:2]
    cluster.run(
        "volume",
        "create",
        "disk",
        "--kind",
        "block",
        "--size",
        "10M",
        "--tenant",
        "acme",
        "--owner",
        owner,
        "--mirror",
        mirror,
    )
    for index in range(3):
        assert call_api(address, token, "POST", "volumes/disk/snapshots", {"name": f"s{index}"})[0] == 201
    victims = [] if IS_CONTROL else [owner, mirror]
    for name in victims:
        cluster.kill(name)
    status, document = call_api(address, token, "POST", "volumes", {"name": "further", "kind": "block", "size": "30M"})
    for name in victims:
        cluster.start(name)
    cluster.wait_until_healthy("disk")
    used_bytes = cluster.run_json("tenant", "quota", "acme")["used_bytes"]
    return (
        used_bytes > 40 * MIB,
        f"the creation got {status} {document.get('message', '')}; {used_bytes // MIB} of 40 MiB used",
    )


run_find(check_quota)
