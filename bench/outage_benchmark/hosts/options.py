"""The command line. Each step is a subcommand."""

import argparse
from collections.abc import Callable
from pathlib import Path

from drain_benchmark.options import REPOSITORY, parse_count, parse_duration, parse_link_rate, parse_size
from outage_benchmark.fleet import DRAINED_RACK
from outage_benchmark.hosts import report, steps, timeline
from outage_benchmark.options import MIN_RACK_COUNT


def parse_arguments(words: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description="Runs one step of a rack's loss during a drain on many machines.")
    add = parser.add_argument
    add("--cluster", type=Path, required=True, help="the directory that 'init' creates; every machine needs a copy")
    add("--output-directory", type=Path, default=Path(), help="for this machine's logs and results")
    add("--fhv", type=Path, default=REPOSITORY / "build" / "fhv", help="the binary to measure")
    add("--load-generator", type=Path, default=REPOSITORY / "build" / "fhv-load")
    add("--timeout", type=parse_duration, default="10m", help="for each phase of a step")
    subparsers = parser.add_subparsers(required=True)

    def add_step(name: str, function: Callable[[argparse.Namespace], int]) -> Callable[..., argparse.Action]:
        subparser = subparsers.add_parser(name, help=function.__doc__, description=function.__doc__,
                                          formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        subparser.set_defaults(run_step=function)
        return subparser.add_argument

    add = add_step("init", steps.initialize_cluster)
    add("hosts", nargs="+", help="the storage hosts' addresses, which are assigned to the racks in turn")
    add("--racks", type=parse_count, default=20, help=f"the number of racks, at least {MIN_RACK_COUNT}")
    add("--nodes-per-host", type=parse_count, default=6)
    add("--disks", type=parse_count, default=40000)
    add("--trees", type=parse_count, default=6000)
    add("--buckets", type=parse_count, default=270)
    add("--data-size", type=parse_size, default="100G", help="of all volumes, beyond each one's minimum")
    add("--tenant-iops", type=parse_count, default=6000, help="of all tenants; the mean request has 32 KiB")
    add("--generators", type=parse_count, default=1, help="per host; each has a gateway for each kind")
    add("--seed", type=int, default=1, help="selects the rates, the sizes and the data")

    add = add_step("nodes", steps.start_nodes)
    add("host")
    add("--data-directory", type=Path, required=True, help="gets a directory for each node")
    add("--capacity", default="1G", help="of each node")
    add = add_step("create", steps.create_volumes)
    add("--parts", type=parse_count, default=1, help="the number of machines that share this step")
    add("--part", type=int, default=0, help="this machine's index among them")
    add_step("orchestrator", steps.start_orchestrator)
    add_step("tenants", steps.run_tenants)("host")
    add_step("scan", steps.scan_fleet)("phase", choices=report.SCAN_PHASES)
    add = add_step("drain", steps.drain_rack)
    add("--rack", default=DRAINED_RACK, help="the step 'report' needs the default")
    add("--window", type=parse_duration, default="10s", help="the time before the drain that shows the tenants' load")
    add_step("monitor", timeline.record_samples)("interface", help="the network interface of the fleet's traffic")
    add_step("collect", timeline.collect_machine)("host", help="any other name on a machine without nodes")
    add = add_step("timeline", timeline.print_timeline)
    add("--rack", default=DRAINED_RACK)
    add("--link-rate", type=parse_link_rate, required=True, help="what each host can receive, such as 1gbit")
    add = add_step("report", report.print_report)
    add("--fault-time", type=float, required=True, help="when the failed rack went silent, in Unix seconds")
    add("--return-time", type=float, required=True, help="when its nodes were started again")
    add("--window", type=parse_duration, default="15s", help="the time to measure before the drain and at the return")

    arguments = parser.parse_args(words)
    if "racks" in arguments and not MIN_RACK_COUNT <= arguments.racks <= len(arguments.hosts):
        parser.error(f"--racks {arguments.racks} is not between {MIN_RACK_COUNT} and the {len(arguments.hosts)} hosts")
    if "part" in arguments and not 0 <= arguments.part < arguments.parts:
        parser.error(f"--part {arguments.part} is not between 0 and {arguments.parts - 1}")
    if "link_rate" in arguments and arguments.link_rate is None:
        parser.error("--link-rate none gives no roofline: pass the measured rate")
    return arguments
