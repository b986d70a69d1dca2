"""Records and checks a history on a cluster whose nodes run elsewhere, while something else injects the faults."""

import time

from fault_suite.operator_load import start_operators
from fault_suite.workload import Workload, list_volume_specs, log_progress
from harness import wait_until


def add_options(parser):
    parser.add_argument("--volumes", type=int, default=24, help="the number of volumes, of all three kinds")
    parser.add_argument("--keys", type=int, default=128, help="the blocks, files or objects per volume")
    parser.add_argument("--seconds", type=float, default=120, help="the duration of the load")
    parser.add_argument("--drain-rack", action="append", default=[], help="drain and uncordon these racks in turn")
    parser.add_argument("--drain-rate-limit", default="0", help="stretches each drain")


def drain_racks(workload, options):
    cluster = workload.cluster
    while True:
        for rack in options.drain_rack:
            if workload.stop_requested.is_set():
                return
            start = time.monotonic()
            command = ("drain", "--rack", rack, "--rate-limit", options.drain_rate_limit)
            wait_until(lambda: cluster.run(*command, expected_status=None, timeout=900).returncode == 0,
                       f"the drain of {rack}", 900, interval=1)
            workload.history.add_event("drain", start, time.monotonic(), rack=rack)
            log_progress(f"drained {rack} in {time.monotonic() - start:.1f} s")
            for node in cluster.run_json("node", "list")["nodes"]:
                if node["rack"] == rack:
                    wait_until(lambda: cluster.run("node", "uncordon", node["name"], expected_status=None).returncode
                               == 0, f"the uncordon of {node['name']}", 900, interval=1)


def run(cluster, options, history):
    specs = list_volume_specs(options.volumes, prefix=f"record{options.seed}")
    workload = Workload(cluster, specs, options.seed, options.keys, interval=0.002 * options.volumes,
                        history=history)
    with workload:
        log_progress("the load runs")
        start_operators(workload, 4)
        if options.drain_rack:
            workload.start_thread(drain_racks, workload, options)
        time.sleep(options.seconds)
    return workload.check()
