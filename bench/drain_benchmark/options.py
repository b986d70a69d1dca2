"""The command line."""

import argparse
import dataclasses
import math
import os
import re
import shlex
from pathlib import Path

from drain_benchmark.free_space import get_free_bytes

REPOSITORY = Path(__file__).resolve().parents[2]
KINDS = ("block", "file", "bucket")
FAULTS = ("kill-node", "replace-orchestrator", "duplicate-drain", "slow-host", "hot-volume")
HUGE_VOLUME_SHAPES = ("huge-disk", "huge-bucket", "skewed")
SIZE_UNITS = {"": 1, "k": 1 << 10, "m": 1 << 20, "g": 1 << 30, "t": 1 << 40}
RATE_UNITS = {"kbit": 1e3, "mbit": 1e6, "gbit": 1e9}
DURATION_UNITS = {"ms": 1e-3, "s": 1.0, "m": 60.0}
KILL_NODE_GRACE = "5s"  # The default of 60 s would be most of the repair time.
SPACE_FACTOR = 6  # Two copies, their garbage, the new copy before the old one is deleted, and the other volumes.
MAX_DEFAULT_SECONDS = 20
MIN_RACK_COUNT = 4  # Three racks must remain for the members of each volume.


@dataclasses.dataclass(frozen=True)
class ClusterOptions:
    """What open_cluster needs. `timeout` is in seconds."""

    fhv: Path
    directory: Path
    log_directory: Path | None
    nodes: int
    racks: int
    timeout: float
    cluster_arguments: list[str]


@dataclasses.dataclass(frozen=True)
class LoadOptions(ClusterOptions):
    """What Tenants needs."""

    load_generator: Path | None
    generators: int


@dataclasses.dataclass(frozen=True)
class Options(LoadOptions):
    """Sizes are in bytes, durations in seconds and `link_rate` in bits per second. parse_options describes each."""

    seed: int
    link_rate: int | None
    nodes_per_link: int
    oversubscription: float | None
    copies: int
    data_size: int
    shape: str
    shards: int | None
    aged: bool
    snapshots: int
    kinds: list[str]
    faults: list[str]
    before: float
    scan_interval: float
    load: str
    tenant_iops: float | None
    probe_count: int | None
    probe_interval: float
    cluster_directory: Path | None
    hook: list[str]


def parse_quantity(text: str, units: dict[str, float] | dict[str, int]) -> float:
    match = re.fullmatch(r"(\d+(?:\.\d+)?)([a-z]*)", text.strip().lower())
    if not match or match[2] not in units or float(match[1]) == 0:
        raise argparse.ArgumentTypeError(f"'{text}' is not a positive number with one of the units {list(units)}")
    return float(match[1]) * units[match[2]]


def parse_size(text: str) -> int:
    return int(parse_quantity(text, SIZE_UNITS))


def parse_link_rate(text: str) -> int | None:
    return None if text == "none" else int(parse_quantity(text, RATE_UNITS))


def parse_duration(text: str) -> float:
    return 0.0 if text == "0" else parse_quantity(text, DURATION_UNITS)


def parse_count(text: str) -> int:
    if not text.isdigit() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"'{text}' is not a positive integer")
    return int(text)


def parse_factor(text: str) -> float:
    return parse_quantity(text, {"": 1})


def parse_directory(text: str) -> Path:
    if not Path(text).is_dir():
        raise argparse.ArgumentTypeError(f"{text} is not a directory")
    return Path(text)


def parse_kinds(text: str) -> list[str]:
    kinds = text.split(",")
    if not set(kinds) <= set(KINDS):
        raise argparse.ArgumentTypeError(f"'{text}' is not a comma-separated subset of {','.join(KINDS)}")
    return kinds


def add_directory_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--fhv", type=Path, default=REPOSITORY / "build" / "fhv", help="the binary to measure")
    add("--directory", type=parse_directory, default="/dev/shm",
        help="where to create the temporary cluster; tmpfs stands in for one fast disk per node")
    add("--log-directory", type=Path, help="where to keep the logs")


def add_path_arguments(parser: argparse.ArgumentParser) -> None:
    add_directory_arguments(parser)
    parser.add_argument("--load-generator", type=Path,
                        help="a built fhv-load; without it, this checkout's is built")


def check_cluster_options(parser: argparse.ArgumentParser, options: ClusterOptions, min_rack_count: int) -> None:
    if not min_rack_count <= options.racks <= options.nodes:
        parser.error(f"--racks {options.racks} is not between {min_rack_count} and --nodes {options.nodes}")
    if not os.access(options.fhv, os.X_OK):
        parser.error(f"--fhv {options.fhv} is not an executable; run 'make build'")


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description="Empties rack r0 of a local cluster under tenant load.",
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_path_arguments(parser)
    add = parser.add_argument
    add("--seed", type=int, default=1, help="selects the sizes, the rates, the data and the probed volumes")
    add("--nodes", type=parse_count, default=16, help="the number of nodes")
    add("--racks", type=parse_count, default=4, help=f"the number of racks, at least {MIN_RACK_COUNT}")
    add("--link-rate", type=parse_link_rate, default="10gbit", help="per link and direction, or 'none'")
    add("--nodes-per-link", type=parse_count, default=4, help="how many nodes, or disks, a host has")
    add("--oversubscription", type=parse_factor,
        help="gives each rack an uplink with the total rate of its hosts divided by this, such as 3")
    add("--copies", type=parse_count, default=800, help="the minimum number of owners and mirrors in the rack")
    add("--data-size", type=parse_size, default=argparse.SUPPRESS,
        help=f"the data in the rack; without it, 1/{SPACE_FACTOR} of the free space, up to {MAX_DEFAULT_SECONDS} s "
             "of the destinations' links")
    add("--shape", choices=("fleet-bound", "largest-volume-bound", *HUGE_VOLUME_SHAPES), default="fleet-bound",
        help="which term sets the roofline, or which kind of volume holds 60%% of the rack's data; with 'skewed', one "
             "file tree and one bucket of small objects hold 70%%")
    add("--shards", type=parse_count,
        help="of each huge volume, approximately; 1 keeps it whole; without it, 80, or 16 for --shape skewed")
    add("--aged", action=argparse.BooleanOptionalAction, default=True,
        help="overwrite nine tenths of each disk in random requests of 4 to 16 KiB, and use only entries of that size")
    add("--snapshots", type=parse_count, default=0,
        help="of each disk and file tree; a tenth of it is overwritten after each, which counts in --data-size")
    add("--kinds", type=parse_kinds, default=",".join(KINDS), help="the kinds of volume")
    add("--fault", dest="faults", choices=FAULTS, action="append", default=[], help="may be repeated")
    add("--before", type=parse_duration, default="10s", help="how long to measure the tenants before the drain")
    add("--scan-interval", type=parse_duration, default="1s", help="between the scans before and during the drain")
    add("--load", choices=("typical", "peak", "none"), default="typical",
        help="the tenants use 2%% of the fleet's link rate, or half of the destinations' links, or send no request")
    add("--tenant-iops", type=parse_count, help="of all tenants, instead of the rate of --load typical")
    add("--probe-count", type=parse_count, help="concurrent 4 KiB writers; without it, the tenants' request rate")
    add("--probe-interval", type=parse_duration, default="2ms", help="the least time between a probe's writes, or 0")
    add("--generators", type=parse_count, default=max(1, min(4, len(os.sched_getaffinity(0)) // 4)),
        help="load generator processes, each with its own gateways")
    add("--timeout", type=parse_duration, default="30m", help="for the drain, and for each other phase")
    add("--cluster-arguments", type=shlex.split, default="", help="further arguments for 'fhv cluster up'")
    add("--cluster", dest="cluster_directory", type=Path,
        help="an existing cluster without volumes, instead of a local one; its rack r0 is erased")
    add("--hook", type=shlex.split, default="", help="with --cluster, the command that throttles and erases nodes")
    return parser


def choose_data_size(values: argparse.Namespace) -> int:
    destination_count = values.nodes / values.nodes_per_link * (1 - 1 / values.racks)
    link_limit = MAX_DEFAULT_SECONDS * destination_count * (values.link_rate or math.inf) / 8
    return int(min(get_free_bytes(values.directory) / SPACE_FACTOR, link_limit)) >> 20 << 20


def parse_options(arguments: list[str]) -> Options:
    parser = create_parser()
    values = parser.parse_args(arguments)
    vars(values).setdefault("data_size", choose_data_size(values))
    options = Options(**vars(values))
    check_cluster_options(parser, options, MIN_RACK_COUNT)
    if options.link_rate is None and {"slow-host", "hot-volume"} & set(options.faults):
        parser.error("--fault slow-host and --fault hot-volume need a --link-rate")
    if options.load != "typical" and options.tenant_iops:
        parser.error(f"--tenant-iops {options.tenant_iops} contradicts --load {options.load}")
    if options.load == "peak" and (options.link_rate is None or options.cluster_directory):
        parser.error("--load peak needs a --link-rate, and no --cluster")
    if options.cluster_directory and (not options.hook or set(options.faults) - {"duplicate-drain", "hot-volume"}):
        parser.error("--cluster needs --hook, and allows no --fault except duplicate-drain and hot-volume")
    if options.oversubscription and (options.link_rate is None or options.cluster_directory):
        parser.error("--oversubscription needs a --link-rate, and no --cluster")
    if options.link_rate is not None and not options.cluster_directory and os.geteuid() != 0:
        parser.error("throttled links need root; pass --link-rate none to run without them")
    if options.nodes_per_link > 1:
        options.cluster_arguments.extend(["--nodes-per-link", str(options.nodes_per_link)])
    if "kill-node" in options.faults and "--grace" not in options.cluster_arguments:
        options.cluster_arguments.extend(["--grace", KILL_NODE_GRACE])
    return options
