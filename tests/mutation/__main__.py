"""Builds each mutation in a scratch copy of the repository, and reports the check that catches it.

Usage, from tests/: python3 -m mutation [--jobs N] [--seeds N] [NAME_PREFIX ...]
Exits with 1 if a mutation survives, or if a test fails without any mutation.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from mutation.mutations import MUTATIONS

REPOSITORY = Path(__file__).resolve().parents[2]


def create_scratch_copy(directory: Path) -> None:
    for name in ("src", "tests", "cmake"):
        shutil.copytree(REPOSITORY / name, directory / name)
    shutil.copy(REPOSITORY / "CMakeLists.txt", directory)
    # Debug information would make each executable ten times as large.
    subprocess.run(["cmake", "-S", ".", "-B", "build", "-G", "Ninja", "-DCMAKE_EXE_LINKER_FLAGS=-Wl,--strip-debug"],
                   cwd=directory, check=True, capture_output=True)


def build_target(directory: Path, target: str, job_count: int) -> Path:
    result = subprocess.run(["ninja", "-C", directory / "build", f"-j{job_count}", target], text=True,
                            capture_output=True)
    if result.returncode != 0:
        sys.exit(f"{target} does not build:\n{result.stdout[-4000:]}")
    return directory / "build" / target


def find_failure(executable: Path, job_count: int, seeds: range, test_filter: str = "*") -> str | None:
    """Returns the first failed seed with its check, or the first failed test."""
    if executable.name == "simulate":
        arguments = [f"--first-seed={seeds.start}", f"--seeds={len(seeds)}", "--max-failures=1", f"--jobs={job_count}"]
    else:
        arguments = ["--gtest_fail_fast", f"--gtest_filter={test_filter}"]
    result = subprocess.run([executable, *arguments], cwd=REPOSITORY, text=True, errors="replace", capture_output=True)
    if result.returncode == 0:
        return None
    if failed_seeds := re.findall(r"^seed (\d+): ([^:\n]*)", result.stdout, re.MULTILINE):
        return "seed {}: {}".format(*min(failed_seeds, key=lambda failure: int(failure[0])))
    if failed_tests := re.findall(r"\[  FAILED  \] ([^\s,]+)", result.stdout):
        return failed_tests[-1]  # An earlier one can be from the log of a child process.
    if started_tests := re.findall(r"\[ RUN +\] (\S+)", result.stdout):
        return started_tests[-1]
    sys.exit(f"{executable.name} exited with {result.returncode} before its first test:\n{result.stderr}")


def require_success(executable: Path, job_count: int, seeds: range, test_filter: str = "*") -> None:
    if failure := find_failure(executable, job_count, seeds, test_filter):
        sys.exit(f"{executable.name} fails without a mutation: {failure}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--seeds", type=int, default=20000, help="the most seeds to simulate for one mutation")
    parser.add_argument("prefixes", nargs="*", default=[""], metavar="NAME_PREFIX")
    options = parser.parse_args()
    selected = [mutation for mutation in MUTATIONS if mutation.name.startswith(tuple(options.prefixes))]
    if not selected:
        parser.error(f"no mutation's name starts with one of {options.prefixes}")
    survivor_count = 0
    with tempfile.TemporaryDirectory(prefix="fhv-mutation-") as name:
        directory = Path(name)
        create_scratch_copy(directory)
        for target in sorted({mutation.target for mutation in selected}):
            shutil.copy(build_target(directory, target, options.jobs), directory)
            test_filter = ":".join({mutation.test_filter for mutation in selected if mutation.target == target})
            require_success(directory / target, options.jobs, range(1, 2), test_filter)
        for mutation in selected:
            path = directory / "src" / mutation.path
            source = path.read_text()
            path.write_text(mutation.apply_to(source))
            executable = build_target(directory, mutation.target, options.jobs)
            path.write_text(source)
            failure = find_failure(executable, options.jobs, range(1, options.seeds + 1), mutation.test_filter)
            if seed := re.match(r"seed (\d+)", failure or ""):
                require_success(directory / mutation.target, 1, range(int(seed[1]), int(seed[1]) + 1))
            survivor_count += failure is None
            print(f"{mutation.name:<38}{mutation.target:<18}{failure or 'SURVIVED'}", flush=True)
    return 1 if survivor_count else 0


if __name__ == "__main__":
    sys.exit(main())
