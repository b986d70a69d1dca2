"""A running move gives the witness role to a node whose drain succeeded while it and the owner were paused.

--control keeps the owner running.
"""

import signal
import time

from membership_harness import MIB, log_message, require_condition, run_main, wait_until, write_disk


def run_scenario(cluster, is_control):
    cluster.start_nodes(6, rack_count=6, capacity="300M")
    cluster.start_nbd_gateway()
    cluster.run_command("node", "cordon", "n3", "n4", "n5")
    cluster.create_disk("disk", "--owner", "n0", "--mirror", "n1")
    write_disk("disk", b"d" * 48 * MIB)
    cluster.stop_process("nbd")
    cluster.run_command("node", "uncordon", "n3", "n4")
    # One move replaces both the mirror and the witness, with n3 and n4.
    first_drain = cluster.start_process("drain", "drain", "--node", "n1", "--node", "n2", "--rate-limit", "3M")
    time.sleep(2)
    nodes = cluster.get_nodes()
    witness_name = min(("n3", "n4"), key=lambda name: nodes[name]["allocated_bytes"])
    require_condition(cluster.get_members("disk") == ["n0", "n1", "n2"], "the members changed before the pause")
    cluster.run_command("node", "uncordon", "n5")
    paused_names = [witness_name] if is_control else [witness_name, "n0"]
    for name in paused_names:
        cluster.processes[name].send_signal(signal.SIGSTOP)
    result = cluster.run_command("drain", "--node", witness_name, check=False, verbose=True)
    for name in paused_names:
        cluster.processes[name].send_signal(signal.SIGCONT)
    if result.returncode != 0:
        return False
    require_condition(wait_until(lambda: first_drain.poll() is not None, 90), "the first drain did not end")
    members = cluster.get_members("disk")
    log_message(f"{witness_name} is drained, and the members are {members}")
    return witness_name in members


if __name__ == "__main__":
    run_main(run_scenario)
