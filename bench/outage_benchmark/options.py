"""The command line."""

import argparse
import dataclasses
import os

from drain_benchmark.options import (KINDS, LoadOptions, add_path_arguments, check_cluster_options, parse_count,
                                     parse_duration, parse_kinds, parse_link_rate, parse_size)

HOST_SCENARIOS = ("host-loss", "drain-host-loss", "reboot")
DESTINATION_SCENARIOS = ("slow-destination", "slow-move")
SCENARIOS = (*HOST_SCENARIOS, "rack-loss", "restart", "overload", "idle", "slow-host", *DESTINATION_SCENARIOS,
             "starved-host", "starved-restart")
SLOW_FAULTS = ("link", "disk", "loss", "cpu", "tenant")
MIN_RACK_COUNT = 5  # Three racks must remain besides the drained and the failed one.


@dataclasses.dataclass(frozen=True)
class Options(LoadOptions):
    """Sizes are in bytes, durations in seconds and `link_rate` in bits per second. parse_options describes each."""

    scenario: str
    seed: int
    link_rate: int | None
    volumes: int
    kinds: list[str]
    data_size: int
    tenant_iops: int
    window: float
    duration: float
    rack_returns: bool
    missing_hosts: int
    crash: bool
    fault: str
    severity: float | None
    slows_fleet: bool
    drain: bool


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description="Runs a fleet-wide fault on a local cluster with every volume open.",
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_path_arguments(parser)
    add = parser.add_argument
    add("scenario", choices=SCENARIOS)
    add("--seed", type=int, default=1, help="selects the rates, the sizes and the data")
    add("--nodes", type=parse_count, default=120, help="the number of nodes")
    add("--racks", type=parse_count, default=10, help=f"the number of racks, at least {MIN_RACK_COUNT}")
    add("--link-rate", type=parse_link_rate, default="100mbit", help="per host and direction, or 'none'")
    add("--nodes-per-link", type=parse_count, default=6, help="how many nodes a host has, with a --link-rate")
    add("--volumes", type=parse_count, default=8000, help="the number of volumes")
    add("--kinds", type=parse_kinds, default=",".join(KINDS), help="the kinds of volume")
    add("--data-size", type=parse_size, default="1G",
        help=f"beyond each volume's minimum: of the drained rack, or of all volumes for {', '.join(HOST_SCENARIOS)}")
    add("--tenant-iops", type=parse_count, default=1000, help="of all tenants; the mean request has 32 KiB")
    add("--generators", type=parse_count, default=8, help="load generator processes, each with its own gateways")
    add("--window", type=parse_duration, default="15s", help="how long to measure before and after the fault")
    add("--duration", type=parse_duration, default="30s", help="of the outage, the overload or the idle period")
    add("--rack-returns", action=argparse.BooleanOptionalAction, default=True, help="for rack-loss")
    add("--missing-hosts", type=int, choices=(0, 1), default=1,
        help="the hosts that fail, for restart and drain-host-loss")
    add("--crash", action="store_true", help="the failed host refuses connections instead of being silent")
    add("--fault", choices=SLOW_FAULTS, default="link", help="for slow-host; 'tenant' saturates a healthy host")
    add("--severity", type=float, help="the divisor of the link's rate (25), the disk's delay in ms (50), the share of "
        "lost packets in percent (2), the length of the CPU's pauses in ms (190), the tenant's share of a link (2), "
        "the starved host's capacity over its normal packet rate (3), or for starved-restart its packets a second "
        "(2000)")
    add("--slows-fleet", action="store_true", help="for slow-host, give every host the fault")
    add("--drain", action="store_true", help="for slow-host, drain a rack meanwhile")
    add("--timeout", type=parse_duration, default="10m", help="for each phase")
    return parser


def parse_options(arguments: list[str]) -> Options:
    parser = create_parser()
    values = vars(parser.parse_args(arguments))
    link_arguments = ["--nodes-per-link", str(values.pop("nodes_per_link"))]
    options = Options(**values, cluster_arguments=link_arguments if values["link_rate"] else [])
    check_cluster_options(parser, options, MIN_RACK_COUNT)
    if options.link_rate is not None and os.geteuid() != 0:
        parser.error("throttled links need root; pass --link-rate none to run without them")
    if options.scenario.startswith(("slow-", "starved-")) and options.link_rate is None:
        parser.error(f"{options.scenario} needs a --link-rate")
    if options.missing_hosts == 0 and options.scenario in ("host-loss", "reboot"):
        parser.error(f"{options.scenario} needs --missing-hosts 1")
    if options.severity is not None and options.severity <= 0:
        parser.error(f"--severity {options.severity} is not positive")
    return options
