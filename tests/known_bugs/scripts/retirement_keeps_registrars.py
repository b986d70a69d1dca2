"""After five of nine nodes are retired without an orchestrator, one dead host stops the creation of volumes.

--control runs one creation between the retirement and the crash, which rebuilds the name index.
"""

from membership_harness import run_main

RETIRED_NAMES = ("n0", "n1", "n2", "n3", "n4")


def run_scenario(cluster, is_control):
    cluster.start_nodes(9, rack_count=9)
    cluster.create_disk("first", "--owner", "n7", "--mirror", "n8")  # Builds the name index.
    for name in RETIRED_NAMES:
        cluster.stop_process(name)
    cluster.run_command("node", "retire", *RETIRED_NAMES, "--powered-off", verbose=True)
    if is_control:
        cluster.create_disk("second")
    cluster.stop_process("n5")
    result = cluster.run_command("volume", "create", "tree", "--kind", "file", check=False, verbose=True)
    return "lacks a majority" in result.stderr


if __name__ == "__main__":
    run_main(run_scenario)
