"""The space that a local cluster may use."""

import shutil
import subprocess
from pathlib import Path


def is_in_memory(directory: Path) -> bool:
    return subprocess.check_output(["stat", "--file-system", "--format=%T", directory], text=True).strip() == "tmpfs"


def get_free_bytes(directory: Path) -> int:
    free_bytes = shutil.disk_usage(directory).free
    if not is_in_memory(directory):
        return free_bytes
    available_kib = Path("/proc/meminfo").read_text().partition("MemAvailable:")[2].split()[0]
    return min(free_bytes, int(available_kib) << 10)
