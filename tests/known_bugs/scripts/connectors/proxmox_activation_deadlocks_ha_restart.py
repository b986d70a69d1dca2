"""The plugin's activate_volume blocks while pve-ha-lrm.service is stopping, and so deadlocks that service's restart.

Promise: docs/runbooks/proxmox.md: an active image's server "has its own systemd scope, and so outlasts restarts of
    Proxmox's services". Every upgrade of pve-ha-manager restarts pve-ha-lrm, which waits for its workers without a
    timeout.
Trigger: under real systemd, a stand-in for pve-ha-lrm.service is restarted while its worker starts a guest, and waits
    for that worker. Control: the same unit has another name.
Effect: activate_volume never returns, and the restart never ends. Every other activation on the host blocks too.
Cause: integrations/proxmox/FhvPlugin.pm orders each scope before pve-ha-lrm.service and pve-guests.service.
    systemd runs a stop job before any start job that is ordered against it, so `systemd-run --scope` waits for the stop
    to finish.
"""

from connector_common import IS_CONTROL, REPOSITORY, client_host, run_script, start_client_host, start_cluster

UNIT = "other-manager" if IS_CONTROL else "pve-ha-lrm"
WORKER = f"""
until [ -e /run/stopping ]; do sleep 0.1; done
perl -I {REPOSITORY}/integrations/proxmox -I {REPOSITORY}/tests/integration/proxmox -MFhvPlugin -e '
  PVE::Storage::Custom::FhvPlugin->activate_volume("store",
    {{"fhv-prefix" => "pve", "fhv-cluster" => "{client_host.CLUSTER_DIRECTORY}"}},
    "vm-100-disk-0")' >/run/worker.log 2>&1
touch /run/worker-finished
sleep 1000
"""
SERVICE = """
[Unit]
DefaultDependencies=no
[Service]
Environment=PATH=/run/bin:/usr/sbin:/usr/bin:/sbin:/bin
ExecStart=/bin/sh /run/worker
ExecStop=/bin/sh -c 'touch /run/stopping; until [ -e /run/worker-finished ]; do sleep 0.1; done'
TimeoutStopSec=infinity
"""


def check_promise():
    with start_cluster() as cluster:
        cluster.create_volume("pve.vm-100-disk-0", size="1M")
        with start_client_host(cluster) as host:
            host.run(
                f"mkdir /run/units; cat >/run/worker <<'END'{WORKER}END\ncat >/run/units/{UNIT}.service"
                f" <<'END'{SERVICE}END"
            )
            init_pid = host.run(
                """
                printf '[Unit]\\nDefaultDependencies=no\\n' >/run/units/empty.target
                mount -t cgroup2 none /sys/fs/cgroup
                SYSTEMD_UNIT_PATH=/run/units container=test unshare --pid --fork --mount-proc \\
                    /lib/systemd/systemd --unit=empty.target >/dev/null 2>&1 &
                until [ -e /run/systemd/private ]; do sleep 0.1; done; pgrep --parent $!"""
            )
            host.run("ip address del 127.0.0.1/8 dev lo")  # systemd has added it, and it hides the cluster.
            systemctl = f"nsenter --target {init_pid} --pid --mount --root systemctl"
            host.run(f"{systemctl} start {UNIT}; {systemctl} --no-block restart {UNIT}")
            host.run("for index in $(seq 40); do [ -e /run/worker-finished ] && break; sleep 1; done")
            has_finished = host.run("ls /run/worker-finished", expected_status=None) == "/run/worker-finished"
            assert not (errors := host.run("cat /run/worker.log")), errors
            jobs = " ".join(host.run(f"{systemctl} list-jobs --no-legend").split())
    return (
        has_finished,
        (
            f"expected activate_volume to return within 40 s; it {'did' if has_finished else 'did not'}, "
            f"and systemd's jobs are {jobs!r}"
        ),
    )


run_script(check_promise)
