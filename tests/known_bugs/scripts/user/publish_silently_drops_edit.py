"""`cluster publish` exits 0 without the operator's edit if another version was published while the file was in the
editor.

Promise: CLI-1, INV-1; install.md: "many changes: edit a current cluster.toml; fhv cluster publish". The command has a
    stale_generation refusal for a file that stems from an earlier version.
Trigger: an operator opens cluster.toml on a storage host, another host adds a node, the operator saves a new rack for a
    node, and runs `cluster publish` 3 s later.
Effect: the host's node has overwritten the saved file without a log line. The command prints "Published version 3 with
    5 nodes", and the rack is unchanged. The edit is gone, and placement keeps using the wrong failure domain.
Cause: src/rpc/cluster_files.cpp replaces a file with a lower published_version, edits included, before
    src/cli/publication_command.cpp can refuse it. The command then publishes an empty change.
Control: no other change intervenes.
"""

import time

from operator_common import IS_CONTROL, Fleet, run_find


def check_publication():
    fleet = Fleet()
    host = fleet.install({"a": "a", "b": "b", "c": "c", "d": "d"})
    host.start_service("orchestrator", "orchestrator", "run")
    host.run("cluster", "publish")
    path = host.directory / "cluster.toml"
    editor_buffer = path.read_text()
    if not IS_CONTROL:
        fleet.hosts["b"].run("cluster", "add-node", "b2", "--address", "10.0.2.1:7401", "--rack", "b")
        fleet.hosts["b"].start_node("b2")
        time.sleep(2)
    assert 'rack = "d"' in editor_buffer
    path.write_text(editor_buffer.replace('rack = "d"', 'rack = "c"'))
    time.sleep(3)
    result = host.run("cluster", "publish", expected_status=None)
    rack = next(node["rack"] for node in fleet.hosts["b"].run_json("node", "list")["nodes"] if node["name"] == "d1")
    is_silent = result.returncode == 0 and result.stdout.startswith("Published") and not result.stderr
    return (
        is_silent and rack != "c",
        (
            f"expected rack c for node d1, or a refusal or warning; saw exit status {result.returncode}, "
            f"{(result.stdout + result.stderr).strip()!r} and rack {rack}"
        ),
    )


run_find(check_publication)
