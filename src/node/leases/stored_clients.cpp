#include "node/leases/stored_clients.h"

#include "replication/owner_transaction.h"
#include "store/cached_reads.h"
#include "volume/block/writers.h"
#include "volume/bucket/deletion_check.h"
#include "volume/file/client_records.h"

namespace fhv {
namespace {

Status check_client_records(Store& store, const Configuration& configuration, Duration time_without_renewal) {
  const VolumeProperties& properties = configuration.properties;
  if (properties.kind == VolumeKind::block)
    return block::check_no_writers(store, configuration.volume, properties.name);
  OwnerTransaction transaction(store, configuration, nullptr, 0);
  const bool is_tree = properties.kind == VolumeKind::file;
  Status status = is_tree ? file::check_no_sessions(transaction, time_without_renewal)
                          : bucket::check_no_accessible_objects(transaction);
  if (status && is_tree) status = file::check_not_exported(transaction);
  if (transaction.get_error()) return std::unexpected(*transaction.get_error());
  return status;
}

}  // namespace

Task<Status> check_no_stored_clients(Volume& volume, Duration time_without_renewal) {
  Store& store = volume.get_node().store;
  Status status = co_await run_cached_read(
      store, [&] { return check_client_records(store, volume.get_configuration(), time_without_renewal); });
  if (!status) co_return volume.attach_status(std::move(status.error()));
  co_return Status();
}

}  // namespace fhv
