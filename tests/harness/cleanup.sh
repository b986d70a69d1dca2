#!/bin/bash
# Waits for the end of standard input, which also comes if the test process is killed, and then removes whatever a
# test's cluster left: daemons, namespaces, mounts, and the foreground processes that share this script's process group.
# Usage: cleanup.sh BINARY ROOT_DIRECTORY
binary=$1 root=$2
read -r
[[ ! -e $root/cluster/local.json ]] || "$binary" cluster down --cluster "$root/cluster"
awk -v prefix="$root/" 'index($2, prefix) == 1 { print $2 }' /proc/self/mounts | while read -r mountpoint; do
  umount --lazy --no-canonicalize "$mountpoint" || fusermount3 -uz "$mountpoint"
done
rm -rf --one-file-system "$root"
kill -KILL 0
