"""One run of one scenario."""

from drain_benchmark.cluster import Document, open_cluster, raise_descriptor_limit
from outage_benchmark.fleet import LoadedFleet
from outage_benchmark.host_loss import run_drain_host_loss, run_host_loss, run_reboot
from outage_benchmark.idle import run_idle
from outage_benchmark.options import Options
from outage_benchmark.overload import run_overload
from outage_benchmark.rack_loss import run_rack_loss
from outage_benchmark.restart import run_restart
from outage_benchmark.slow_faults import prepare_slow_disks
from outage_benchmark.slow_host import run_slow_destination, run_slow_host, run_slow_move
from outage_benchmark.starved_host import run_starved_host, run_starved_restart

SCENARIO_FUNCTIONS = {"host-loss": run_host_loss, "drain-host-loss": run_drain_host_loss, "reboot": run_reboot,
                      "rack-loss": run_rack_loss, "restart": run_restart, "overload": run_overload, "idle": run_idle,
                      "slow-host": run_slow_host, "slow-destination": run_slow_destination,
                      "slow-move": run_slow_move,
                      "starved-host": run_starved_host, "starved-restart": run_starved_restart}
MAX_VIOLATION_COUNT = 5


def run_benchmark(options: Options) -> Document:
    raise_descriptor_limit()
    # The rate at creation fixes the links' segmentation offload size, so it must be the one that is measured.
    with prepare_slow_disks(options), open_cluster(options, options.link_rate) as cluster:
        fleet = LoadedFleet(cluster)
        report = SCENARIO_FUNCTIONS[options.scenario](fleet)
        fleet.read_back()
        return {"violations": fleet.violations[:MAX_VIOLATION_COUNT], **report,
                **{name: fleet.tenants.get_total(name)
                   for name in ("error_count", "wrong_block_count", "verified_bytes")}}
