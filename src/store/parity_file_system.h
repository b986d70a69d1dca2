#pragma once

#include <memory>

#include "store/space_waiter.h"
#include "store/spare_files.h"

namespace rocksdb {
class Env;
}  // namespace rocksdb

namespace fhv::store {

// Returns the RocksDB environment in which every file is a ParityFile, so that RocksDB never sees damage that the
// parity covers. A file cannot be appended to once it is synced.
//
// RocksDB 7.8 cannot always be resumed once a flush has written its tables and then failed to install them. So the
// steps of an installation, which write a manifest, replace CURRENT and sync the directory, wait for space in `waiter`.
// Until `waiter` is first enabled, which ends the start, a full file system makes new files take `spares`.
std::unique_ptr<rocksdb::Env> create_parity_environment(SpaceWaiter& waiter, SpareFiles spares);

}  // namespace fhv::store
