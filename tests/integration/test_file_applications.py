"""Unmodified programs on a file tree that moves every second. Each result is checked through a second mount."""

import os
import random
import shutil
import subprocess
import sys

import pytest

from harness import REPOSITORY
from harness.files import RETRY_OPTIONS, Mover, create_tree, describe_tree

pytestmark = pytest.mark.root

SQLITE_WRITER = """
import sqlite3, sys, select
database = sqlite3.connect(sys.argv[1], timeout=300, isolation_level=None)
count = 0
while count < 20 or not select.select([sys.stdin], [], [], 0.01)[0]:
    database.execute("begin immediate")
    database.execute("insert into entries select count(*), ?, randomblob(3000) from entries", [sys.argv[1]])
    database.execute("commit")
    count += 1
print(count)
"""


def run_program(*arguments, **options):
    result = subprocess.run(arguments, capture_output=True, text=True, errors="replace", **options)
    assert result.returncode == 0, f"{arguments} exited with {result.returncode}:\n{result.stdout}{result.stderr}"
    return result.stdout


@pytest.fixture
def moving_tree(cluster):
    """Yields two mounts and the Mover."""
    name = create_tree(cluster)
    mounts = [cluster.mount(name, *RETRY_OPTIONS) for _ in range(2)]
    with Mover(cluster, name) as mover:
        yield *mounts, mover
    cluster.run("verify", name)


def iterate_until_moved(mover):
    """Yields round numbers until two moves have happened during the rounds."""
    final_move_count = mover.move_count + 2
    round_number = 0
    while round_number == 0 or mover.move_count < final_move_count:
        assert mover.is_alive(), mover.error
        yield round_number
        round_number += 1


@pytest.fixture
def source(tmp_path):
    """Part of this project's sources, plus every kind of file and attribute."""
    directory = shutil.copytree(REPOSITORY / "src/volume", tmp_path / "source")
    (directory / "large").write_bytes(random.Random(1).randbytes(5_000_001))
    (directory / os.fsdecode(b"bytes \xff\n")).write_text("name")
    with (directory / "sparse").open("wb") as file:
        file.seek(3_000_000)
        file.write(b"end")
    os.link(directory / "large", directory / "file/hard-link")
    os.symlink("../missing", directory / "symbolic-link")
    os.mkfifo(directory / "fifo")
    os.chown(directory / "large", 1001, 2001)
    os.chmod(directory / "large", 0o6750)
    os.setxattr(directory / "sparse", "user.checksum", b"\0binary\xff")
    os.setxattr(directory / "file", "user.empty", b"")
    return directory


def test_tar_extracts_everything(moving_tree, source):
    first, second, mover = moving_tree
    archive = source.with_suffix(".tar")
    run_program("tar", "--create", "--format=posix", "--xattrs", "--sparse", "--file", archive, "-C", source, ".")
    for round_number in iterate_until_moved(mover):
        (first / str(round_number)).mkdir()
        run_program("tar", "--extract", "--xattrs", "--file", archive, "-C", first / str(round_number))
        assert describe_tree(second / str(round_number), True) == describe_tree(source, True)


def test_rsync_copies_and_updates_everything(moving_tree, source):
    first, second, mover = moving_tree
    for round_number in iterate_until_moved(mover):
        with (source / "large").open("ab") as file:
            file.write(b"round %d" % round_number)
        next(source.glob("block*")).rename(source / f"block-{round_number}")
        run_program("rsync", "-aHX", "--modify-window=-1", "--delete", f"{source}/", first / "copy")
        assert describe_tree(second / "copy", True) == describe_tree(source, True)


def test_git_clones_commits_and_repacks(moving_tree, source):
    first, second, mover = moving_tree
    git = ["git", "-c", "user.name=test", "-c", "user.email=test@example.invalid", "-C"]
    for arguments in (["init"], ["add", "."], ["commit", "-m", "first"]):
        run_program(*git, source, *arguments)
    for round_number in iterate_until_moved(mover):
        clone = f"clone-{round_number}"
        run_program(*git, first, "clone", f"file://{source}", clone)
        assert run_program(*git, second / clone, "status", "--porcelain") == ""
        (second / clone / "new").write_text("text")
        for arguments in (["add", "new"], ["commit", "-m", "second"], ["gc"]):
            run_program(*git, second / clone, *arguments)
        run_program(*git, first / clone, "fsck", "--full", "--strict")
        assert run_program(*git, first / clone, "log", "--format=%s") == "second\nfirst\n"


def test_cmake_builds_and_rebuilds_a_program(moving_tree):
    first, second, mover = moving_tree
    (first / "CMakeLists.txt").write_text("cmake_minimum_required(VERSION 3.25)\nproject(answer CXX)\n"
                                          "add_library(value value.cpp)\nadd_executable(answer main.cpp)\n"
                                          "target_link_libraries(answer value)\n")
    (first / "main.cpp").write_text('#include <cstdio>\nint get_value();\nint main() { printf("%d", get_value()); }\n')
    (first / "value.cpp").touch()
    run_program("cmake", "-G", "Ninja", "-S", first, "-B", first / "build")
    for round_number in iterate_until_moved(mover):
        (second / "value.cpp").write_text(f"int get_value() {{ return {round_number}; }}\n")
        run_program("cmake", "--build", first / "build")
        assert run_program(second / "build/answer") == str(round_number)


def test_sqlite_serializes_two_writers_on_two_mounts(moving_tree):
    first, second, mover = moving_tree
    paths = [first / "database", second / "database"]
    run_program("sqlite3", paths[0], "create table entries(position integer primary key, writer, padding)")
    writers = [subprocess.Popen([sys.executable, "-c", SQLITE_WRITER, path], stdin=subprocess.PIPE,
                                stdout=subprocess.PIPE, text=True) for path in paths]
    for _ in iterate_until_moved(mover):
        assert run_program("sqlite3", "-cmd", ".timeout 300000", paths[0], "pragma quick_check") == "ok\n"
    counts = [int(writer.communicate("\n")[0]) for writer in writers]
    query = "pragma integrity_check; select max(position) + 1 from entries; " + "".join(
        f"select count(*) from entries where writer = '{path}';" for path in paths)
    assert run_program("sqlite3", paths[1], query).split() == ["ok", str(sum(counts)), *map(str, counts)]
