"""A node's data directory on its own loop-mounted ext4 file system, which can lose power, hang and fill up."""

import contextlib
import fcntl
import os
import shutil
import struct
import subprocess

from harness import wait_until

FS_IOC_SHUTDOWN = 0x8004587D
FS_SHUTDOWN_NO_LOG_FLUSH = 2


class LoopDisk:
    def __init__(self, image, path, size, format_options=("-m", "0")):
        self.image, self.path, self.size, self.format_options = image, path, size, format_options
        self.ballast = path / "ballast"
        path.mkdir(parents=True)
        self.format()
        self.mount()

    def format(self):
        with self.image.open("wb") as image:
            image.truncate(self.size)
        subprocess.run(["mkfs.ext4", "-q", *self.format_options, "-b", "4096", self.image], check=True)

    def mount(self):
        subprocess.run(["mount", "-o", "loop,noinit_itable", self.image, self.path], check=True)

    def unmount(self):
        """Returns once the kernel has released the image, so that the next mount reads it afresh."""
        # The kernel closes a killed process's io_uring files in the background, so the first attempts can fail.
        wait_until(lambda: subprocess.run(["umount", self.path], capture_output=True).returncode == 0,
                   f"the unmount of {self.path}")
        # A mount namespace that was created meanwhile has a copy of the mount, which only rmdir detaches.
        self.path.rmdir()
        self.path.mkdir()
        wait_until(lambda: not subprocess.check_output(["losetup", "--associated", self.image]),
                   f"the release of {self.image}")

    def shut_down(self):
        """Discards the page cache and the uncommitted journal. Every later write and fsync fails with EIO."""
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", FS_SHUTDOWN_NO_LOG_FLUSH))
        finally:
            os.close(descriptor)

    @contextlib.contextmanager
    def freeze(self):
        """The file system thaws at the end of the shell's input, which also comes if this process is killed."""
        script = 'mountpoint -q "$0" && fsfreeze --freeze "$0" && { echo frozen; read -r _; fsfreeze --unfreeze "$0"; }'
        with subprocess.Popen(["sh", "-c", script, self.path], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                              start_new_session=True) as shell:
            assert shell.stdout.readline() == b"frozen\n"
            yield

    def remount(self):
        self.unmount()
        self.mount()

    def erase(self):
        self.unmount()
        self.format()
        self.mount()

    def copy_image(self, source, destination):
        self.unmount()
        subprocess.run(["cp", "--sparse=always", source, destination], check=True)
        self.mount()

    def save_snapshot(self):
        self.copy_image(self.image, self.image.with_suffix(".snapshot"))

    def save_live_snapshot(self):
        """Like save_snapshot, while the node runs."""
        with self.freeze():
            subprocess.run(["cp", "--sparse=always", self.image, self.image.with_suffix(".snapshot")], check=True)

    def restore_snapshot(self):
        self.copy_image(self.image.with_suffix(".snapshot"), self.image)

    def fill(self):
        """fallocate keeps what it allocated before it fails with ENOSPC."""
        subprocess.run(["fallocate", "--length", str(self.size), self.ballast], capture_output=True)
        assert shutil.disk_usage(self.path).free < self.size // 16, f"{self.path} is not full"

    def free_space(self):
        self.ballast.unlink()
