"""The compressed documents in which the steps leave their results."""

import argparse
import json
import lzma
from pathlib import Path

from drain_benchmark.cluster import BenchmarkError, Document


def write_result(arguments: argparse.Namespace, name: str, result: Document) -> None:
    with lzma.open(arguments.output_directory / f"{name}.json.xz", "wt", preset=1) as file:
        file.write(json.dumps(result, separators=(",", ":")))


def list_results(directory: Path, name_pattern: str) -> list[Document]:
    return [json.loads(lzma.decompress(path.read_bytes())) for path in directory.rglob(f"{name_pattern}.json.xz")]


def read_results(directory: Path, name_pattern: str, expected_count: int) -> list[Document]:
    results = list_results(directory, name_pattern)
    if len(results) != expected_count:
        raise BenchmarkError(f"{directory} has {len(results)} files {name_pattern}.json.xz, expected {expected_count}")
    return results
