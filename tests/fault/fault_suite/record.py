"""Records and checks a history on a cluster whose nodes run elsewhere, while something else injects the faults."""

import time

from fault_suite.heavy_load import add_load_options, create_workload, start_load
from fault_suite.workload import list_volume_specs, log_progress


def add_options(parser):
    parser.add_argument("--volumes", type=int, default=24, help="the number of volumes, of all three kinds")
    parser.add_argument("--keys", type=int, default=128, help="the blocks, files or objects per volume")
    parser.add_argument("--seconds", type=float, default=120, help="the duration of the load")
    add_load_options(parser)


def run(cluster, options, history):
    specs = list_volume_specs(options.volumes, prefix=f"record{options.seed}")
    workload = create_workload(cluster, specs, options, history, options.keys, interval=0.002 * options.volumes)
    with workload:
        start_load(workload, options, operator_count=4)
        log_progress("the load runs")
        time.sleep(options.seconds)
    return workload.check()
