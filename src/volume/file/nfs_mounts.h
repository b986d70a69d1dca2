#pragma once

// A tree counts its NFS mounts by address, because an idle NFS client sends nothing and closes its connection.

#include "store/store.h"

namespace fhv::file {

class Tree;

// Counts one mount of Caller::export_address, unless it has any. A mount from before release 0.4 has none, and neither
// has one whose `umount` failed after its UMNT call. Reads do not count, since `umount` itself sends some after UMNT.
void count_nfs_writer(Tree& tree);

// True for at most one operation in a tree's history.
bool records_uncounted_mount(const Operation& operation);

// Fails with `busy` if an NFS client has mounted the tree more often than it has unmounted it, or may have
// mounted it while mounts were not counted.
// With `is_name_reused` it fails after any mount, since an unmount may have been that of a deleted tree.
Status check_no_nfs_mounts(Store& store, VolumeId volume, const std::string& volume_name, bool is_name_reused);

}  // namespace fhv::file
