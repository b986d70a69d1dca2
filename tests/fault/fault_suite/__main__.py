"""Runs one fault run, prints its JSON report, and exits with 1 if a promise was broken."""

import argparse
import importlib
import json
import os
import shutil
import sys
from pathlib import Path

from fault_suite.checker import check_history
from fault_suite.history import History
from fault_suite.workload import open_existing_cluster
from harness import BINARY, Cluster

RUN_MODULES = {"campaign": "campaign", "s1": "frozen_owner", "s2": "saturated_drain", "s3": "lost_orchestrator",
               "recovery": "recovery", "record": "record", "upgrade": "upgrade", "names": "dead_hosts"}
REPORTED_VIOLATION_COUNT = 20


def parse_options(arguments):
    parser = argparse.ArgumentParser(prog="bench/scenario", description=__doc__)
    subparsers = parser.add_subparsers(dest="name", required=True)
    for name, module_name in RUN_MODULES.items():
        module = importlib.import_module(f"fault_suite.{module_name}")
        subparser = subparsers.add_parser(name, help=module.__doc__, description=module.__doc__,
                                          formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        subparser.set_defaults(run=module.run)
        subparser.add_argument("--fhv", type=Path, default=BINARY, help="the binary to check")
        subparser.add_argument("--seed", type=int, default=1, help="selects the requests, the moves and the faults")
        subparser.add_argument("--output-directory", type=Path, help="where to keep history.jsonl and the logs")
        if name in ("record", "s1", "s2", "s3"):
            subparser.add_argument("--cluster", type=Path, required=name == "record",
                                   help="the directory of a running cluster to use")
        if name not in ("recovery", "upgrade", "names"):
            subparser.add_argument("--sharded-disks", type=int, default=0, help="add disks of a few shards each")
            subparser.add_argument("--split-buckets", type=int, default=0, help="add buckets that split and merge")
            subparser.add_argument("--versioned-buckets", type=int, default=0, help="add buckets with versions")
        if name in ("s1", "s2", "s3"):
            subparser.add_argument("--sharded-buckets", type=int, default=0, help="add buckets with a few data shards")
            subparser.add_argument("--hook", help="with --cluster: a shell command that performs `freeze NODE`, "
                                   "`resume NODE` and `throttle RATE NODE...`, and returns when that is done")
        subparser.set_defaults(cluster=None, hook=None, sharded_disks=0, sharded_buckets=0, split_buckets=0,
                               versioned_buckets=0)
        module.add_options(subparser)
    subparsers.add_parser("check", help="Checks a saved history again.").add_argument("history", type=Path)
    return parser.parse_args(arguments)


def execute_run(options):
    binary = options.fhv.resolve()
    cluster = open_existing_cluster(options.cluster, binary) if options.cluster else Cluster(binary=binary)
    history = History()
    load_average = os.getloadavg()[0]
    try:
        return {"seed": options.seed, "load_average": round(load_average, 1), **options.run(cluster, options, history)}
    finally:
        if options.output_directory:
            shutil.copytree(cluster.log_directory, options.output_directory, dirs_exist_ok=True)
            history.save(options.output_directory / "history.jsonl")
        cluster.close()


def main():
    options = parse_options(sys.argv[1:])
    is_check = options.name == "check"
    report = {"violations": check_history(History.load(options.history))} if is_check else execute_run(options)
    violations = report.pop("violations")
    print(json.dumps({**report, "violation_count": len(violations),
                      "violations": violations[:REPORTED_VIOLATION_COUNT]}))
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(main())
