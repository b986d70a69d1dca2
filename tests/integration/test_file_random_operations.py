"""Applies seeded random system calls to a local directory and to a file tree, and compares every result.

Each call goes to one of two mounts, so it also checks that each mount sees the other's changes at once.
"""

import ctypes
import errno
import os
import random
import stat
from pathlib import Path

import pytest

from harness.files import LIBC, RETRY_OPTIONS, Mover, create_tree, describe_status, describe_tree, switch_user

pytestmark = pytest.mark.root

AT_FDCWD = -100
USERS = [(0, 0, []), (1001, 2001, [2002]), (1002, 2002, [])]
NAMES = [b"a", b"b", b"c", b"\xff\n"]
MODES = [0o777, 0o777, 0o755, 0o700, 0o660, 0o604, 0o444, 0o1777, 0o2777, 0o6775]
OFFSETS = [0, 0, 1, 100, 4095, 4096, 4097, 9000, 300_000]
HAS_PROTECTED_HARDLINKS = Path("/proc/sys/fs/protected_hardlinks").read_text().strip() == "1"


def call_libc(function, *arguments):
    if function(*arguments) != 0:
        raise OSError(ctypes.get_errno(), function.__name__)


class Side:
    """One file system under test. Each public method is an operation that draws its arguments from `generator`."""

    def __init__(self, roots):
        self.roots = [os.fsencode(root) for root in roots]
        self.descriptors = {}

    def run_operation(self, name, seed, user, existing_paths):
        self.existing_paths = existing_paths
        self.generator = random.Random(seed)
        self.root = self.roots[seed % len(self.roots)]
        try:
            with switch_user(*user):
                return getattr(self, f"run_{name}")()
        except OSError as error:
            return errno.errorcode[error.errno]

    def draw_relative_path(self):
        names = self.generator.choices(NAMES, k=self.generator.choice([1, 1, 1, 2]))
        if self.existing_paths and self.generator.random() < 0.7:
            names = [self.generator.choice(self.generator.choice(self.existing_paths)),
                     *names[:self.generator.random() < 0.3]]
        return b"/".join(names) + (b"x" * 255 if self.generator.random() < 0.01 else b"")

    def draw_path(self):
        return self.root + b"/" + self.draw_relative_path()

    def draw_descriptor(self):
        return self.descriptors.get(self.generator.randrange(4), -1)

    def draw_data(self):
        return self.generator.randbytes(self.generator.choice(OFFSETS))

    def draw_xattr_name(self):
        return "user." + self.generator.choice("xy")

    def run_open(self):
        flags = self.generator.choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR, os.O_RDWR])
        for flag, probability in ((os.O_CREAT, 0.6), (os.O_EXCL, 0.1), (os.O_TRUNC, 0.2), (os.O_APPEND, 0.2)):
            flags |= flag if self.generator.random() < probability else 0
        descriptor = os.open(self.draw_path(), flags, self.generator.choice(MODES))
        if stat.S_ISDIR(os.fstat(descriptor).st_mode):
            return os.close(descriptor)
        index = self.generator.randrange(4)
        if index in self.descriptors:
            os.close(self.descriptors[index])
        self.descriptors[index] = descriptor

    def run_pwrite(self):
        return os.pwrite(self.draw_descriptor(), self.draw_data(), self.generator.choice(OFFSETS))

    def run_pread(self):
        return os.pread(self.draw_descriptor(), self.generator.choice(OFFSETS), self.generator.choice(OFFSETS))

    def run_ftruncate(self):
        os.ftruncate(self.draw_descriptor(), self.generator.choice(OFFSETS))

    def run_truncate(self):
        os.truncate(self.draw_path(), self.generator.choice(OFFSETS))

    def run_fallocate(self):
        offset, length = (ctypes.c_int64(self.generator.choice(OFFSETS)) for _ in range(2))
        call_libc(LIBC.fallocate, self.draw_descriptor(), self.generator.choice([0, 3]), offset, length)

    def run_fstat(self):
        descriptor = self.draw_descriptor()
        return describe_status(os.fstat(descriptor)), os.lseek(descriptor, 0, os.SEEK_END)

    def run_stat(self):
        return describe_status(os.stat(self.draw_path(), follow_symlinks=self.generator.random() < 0.5))

    def run_listdir(self):
        return sorted((entry.name, entry.is_symlink()) for entry in os.scandir(self.draw_path()))

    def run_mkdir(self):
        os.mkdir(self.draw_path(), self.generator.choice(MODES))

    def run_rmdir(self):
        os.rmdir(self.draw_path())

    def run_unlink(self):
        os.unlink(self.draw_path())

    def run_rename(self):
        paths = self.draw_path(), self.draw_path()
        call_libc(LIBC.renameat2, AT_FDCWD, paths[0], AT_FDCWD, paths[1], self.generator.choice([0, 0, 0, 1, 2]))

    def run_link(self):
        os.link(self.draw_path(), self.draw_path(), follow_symlinks=False)

    def run_symlink(self):
        os.symlink(self.draw_relative_path(), self.draw_path())

    def run_readlink(self):
        return os.readlink(self.draw_path())

    def run_chmod(self):
        os.chmod(self.draw_path(), self.generator.choice(MODES))

    def run_chown(self):
        os.chown(self.draw_path(), self.generator.choice([-1, 1001, 1002]), self.generator.choice([2001, 2002]))

    def run_utime(self):
        path = self.draw_path()
        if self.generator.random() < 0.3:
            return os.utime(path)
        os.utime(path, ns=(self.generator.randrange(-10**18, 2 * 10**18), self.generator.randrange(2 * 10**18)))
        return os.stat(path).st_atime_ns, os.stat(path).st_mtime_ns

    def run_setxattr(self):
        os.setxattr(self.draw_path(), self.draw_xattr_name(), self.draw_data()[:200], self.generator.randrange(3))

    def run_getxattr(self):
        return os.getxattr(self.draw_path(), self.draw_xattr_name())

    def run_removexattr(self):
        os.removexattr(self.draw_path(), self.draw_xattr_name())


OPERATION_WEIGHTS = {"open": 8, "pwrite": 5, "pread": 5, "ftruncate": 1, "truncate": 1, "fallocate": 1, "fstat": 2,
                     "stat": 3, "listdir": 1, "mkdir": 5, "rmdir": 3, "unlink": 6, "rename": 6, "link": 3, "symlink": 2,
                     "readlink": 1, "chmod": 3, "chown": 2, "utime": 2, "setxattr": 2, "getxattr": 2, "removexattr": 1}


def list_paths(root):
    """Returns the relative paths grouped by file type, so that each type is drawn equally often."""
    groups = {}
    for directory, directories, files in os.walk(root):
        for path in (os.path.join(directory, name) for name in directories + files):
            groups.setdefault(stat.S_IFMT(os.lstat(path).st_mode), []).append(path[len(root) + 1:])
    return sorted(map(sorted, groups.values()))


def compare_operations(cluster, seed, operation_count):
    name = create_tree(cluster)
    roots = [cluster.root / "reference", *(cluster.mount(name, *RETRY_OPTIONS) / "root" for _ in range(2))]
    for root in roots[:2]:
        root.mkdir()
        root.chmod(0o777)
    reference, tree = Side(roots[:1]), Side(roots[1:])
    generator = random.Random(seed)
    successful_operations, errors = set(), set()
    with Mover(cluster, name):
        for index in range(operation_count):
            operation = generator.choices(list(OPERATION_WEIGHTS), list(OPERATION_WEIGHTS.values()))[0]
            user = USERS[0] if operation == "link" and not HAS_PROTECTED_HARDLINKS else generator.choice(USERS)
            operation_seed = generator.getrandbits(32)
            if index % 10 == 0:
                paths = list_paths(reference.roots[0])
            expected = reference.run_operation(operation, operation_seed, user, paths)
            actual = tree.run_operation(operation, operation_seed, user, paths)
            assert actual == expected, f"seed {seed}, step {index}: {operation} with seed {operation_seed} as {user}"
            if isinstance(expected, str):
                errors.add(expected)
            else:
                successful_operations.add(operation)
    for descriptor in [*reference.descriptors.values(), *tree.descriptors.values()]:
        os.close(descriptor)
    assert describe_tree(roots[1]) == describe_tree(roots[0])
    assert successful_operations == set(OPERATION_WEIGHTS)
    assert errors >= {"EACCES", "EEXIST", "EINVAL", "EISDIR", "ENODATA", "ENOENT", "ENOTDIR", "ENOTEMPTY", "EPERM"}


@pytest.mark.parametrize("seed", [1, 2])
def test_random_operations_agree_with_local_file_system(cluster, seed):
    compare_operations(cluster, seed, 5000)


@pytest.mark.large
@pytest.mark.parametrize("seed", range(100, 110))
def test_long_random_sequences_agree_with_local_file_system(cluster, seed):
    compare_operations(cluster, seed, 30_000)
