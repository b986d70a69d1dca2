"""libnbd connections to a gateway on a Unix socket."""

from pathlib import Path

import nbd  # type: ignore[import]

from drain_benchmark.cluster import BenchmarkError, LocalCluster, OptionsType, wait_until


def start_nbd_gateway(cluster: LocalCluster[OptionsType]) -> Path:
    """Returns the path of the socket."""
    socket_path = cluster.root / "nbd.socket"
    cluster.spawn_command("nbd", "gateway", "nbd", "--listen", f"unix:{socket_path}", "--retry-timeout", "60s")
    if not wait_until(socket_path.exists, cluster.options.timeout, 0.05):
        raise BenchmarkError(f"the NBD gateway did not start: {cluster.read_log_tail('nbd')}")
    return socket_path


def format_export_uri(socket_path: Path, volume_name: str) -> str:
    return f"nbd+unix:///{volume_name}?socket={socket_path}"


def connect_export(socket_path: Path, volume_name: str) -> nbd.NBD:
    handle = nbd.NBD()
    handle.connect_uri(format_export_uri(socket_path, volume_name))
    return handle
