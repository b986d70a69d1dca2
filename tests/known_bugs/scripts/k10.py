"""With `noac`, Linux's NFS client reads stale pages of a file that it has open for writing.

Run it from the checkout. A QEMU guest mounts the tree twice, with separate caches. With --control, the reader has the
file open only for reading.
"""

import re
import sys

sys.dont_write_bytecode = True
sys.path.append("tests")
from fhv_cluster import Cluster, run_main  # noqa: E402
from harness.guest import HOST_ADDRESS, Guest, fetch_kernel  # noqa: E402

PORT = 2049
GUEST_SCRIPT = """
options=vers=3,proto=tcp,port={port},mountport={port},mountproto=tcp,nolock,addr={host}
for path in /reader /writer; do
  mkdir $path
  mount -t nfs -o $options,noac,lookupcache=none,nosharecache {host}:/tree $path
done
printf oldold > /writer/file
exec 3{redirection}/reader/file
test "$(dd bs=3 count=1 <&3)" = old
printf newnew | dd of=/writer/file conv=notrunc,fsync
sleep 1
echo "second read: $(dd bs=3 count=1 <&3 2>/dev/null)"
"""


def run_scenario(is_control):
    with Cluster(3) as cluster:
        cluster.run_command("volume", "create", "tree", "--kind", "file", "--size", "64M")
        cluster.add_process("nfs", PORT, "gateway", "nfs", "--listen", f"127.0.0.1:{PORT}", "--retry-timeout", "30s")
        script = GUEST_SCRIPT.format(port=PORT, host=HOST_ADDRESS, redirection="<" if is_control else "<>")
        with Guest(cluster.root, script, modules=["nfsv3"], has_network=True) as guest:
            return re.search(r"second read: (old|new)", guest.wait_for_success())[1] == "old"


try:
    fetch_kernel()  # The scenario's network namespace has no route to the package mirror.
except Exception as error:
    print(f"harness error: {error}")
    sys.exit(2)
run_main(run_scenario)
