#pragma once

namespace rocksdb {
class Env;
}  // namespace rocksdb

namespace fhv::store {

// Returns the RocksDB environment in which every file is a ParityFile, so that RocksDB never sees damage that the
// parity covers. A file cannot be appended to once it is synced.
rocksdb::Env* get_parity_environment();

}  // namespace fhv::store
