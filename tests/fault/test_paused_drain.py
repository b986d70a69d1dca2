"""A node dies while its drain is paused, so that nothing can clear the pause that it stores."""

from harness import wait_until
from harness.block_writer import BlockWriter


def test_moves_from_a_dead_paused_node_end_with_the_drain(create_cluster):
    cluster = create_cluster(12, racks=4, orchestrator=True)
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "60s")
    writers = []
    for index in range(6):
        copies = ["n4", f"n{1 + index % 3}"][::1 if index < 3 else -1]
        cluster.create_volume(f"disk{index}", owner=copies[0], mirror=copies[1])
        writers.append(BlockWriter(gateway, f"disk{index}", 8 << 20))
    drain = cluster.spawn("drain", "--rack", "r0", "--rate-limit", "512K")

    def count_moves(is_selected):
        return sum(map(is_selected, cluster.run_json("move", "list")["moves"]))

    wait_until(lambda: count_moves(lambda move: True) == 6, "the moves")
    cluster.run("drain", "--rack", "r0", "--pause")
    wait_until(lambda: count_moves(lambda move: move["phase"] == "queued" and move["idle_ms"] > 3000) == 6, "the pause")
    cluster.kill("n4")
    assert "n4" in cluster.run("drain", "--rack", "r0", "--resume", expected_status=1).stderr
    assert drain.wait(timeout=50) == 0
    assert cluster.run_json("move", "list")["moves"] == []
    for writer in writers:
        writer.check_contents()
