#include "gateway/s3/bucket_lookup.h"

#include "base/try.h"
#include "client/bucket_client.h"
#include "client/open_retry.h"
#include "fleet/names.h"
#include "ownership/bucket_names.h"

namespace fhv::s3 {
namespace {

Task<Result<std::shared_ptr<VolumeClient>>> open_current_volume(Client& client, const std::string& name) {
  auto volume = co_await client.open_volume(name);
  if (!volume || is_bucket(**volume)) co_return volume;
  // The cached handle may be that of a deleted volume, which asking its owner reveals.
  static_cast<void>(co_await (*volume)->wait_until_attached(1s));
  co_return co_await client.open_volume(name);
}

// A node that missed a deletion still reports the volume, also under the name of a live bucket.
Task<Result<std::shared_ptr<VolumeClient>>> open_live_volume(Client& client, const std::string& name,
                                                             const std::set<VolumeId>& deleted_ids) {
  auto volume = co_await open_current_volume(client, name);
  if (!volume || !deleted_ids.contains((*volume)->get_configuration().volume)) co_return volume;
  co_return make_error(ErrorCode::not_found, "volume '{}' does not exist", name);
}

Task<Result<std::shared_ptr<VolumeClient>>> look_up_bucket(Client& client, std::string name,
                                                           std::set<std::string>& displaced_names,
                                                           std::set<VolumeId> deleted_ids) {
  const std::string displaced_name = make_displaced_name(name);
  if (displaced_names.contains(name)) {
    if (auto displaced = co_await open_live_volume(client, displaced_name, deleted_ids)) co_return displaced;
    displaced_names.erase(name);
  }
  // A displacement is permanent, so in this order one of the two lookups finds the bucket.
  auto volume = co_await open_live_volume(client, name, deleted_ids);
  if ((volume && is_bucket(**volume)) || is_displaced_name(name)) co_return volume;
  auto displaced = co_await open_live_volume(client, displaced_name, deleted_ids);
  if (displaced && is_bucket(**displaced)) {
    displaced_names.insert(name);
    co_return displaced;
  }
  co_return displaced || displaced.error().code == ErrorCode::not_found ? volume : displaced;
}

}  // namespace

Task<Result<std::shared_ptr<VolumeClient>>> open_bucket_volume(Client& client, std::string name,
                                                               std::set<std::string>& displaced_names,
                                                               std::set<VolumeId> deleted_ids) {
  return retry_while_unreachable(client.get_retry_timeout(),
                                 std::bind_front(look_up_bucket, std::ref(client), std::move(name),
                                                 std::ref(displaced_names), std::move(deleted_ids)));
}

std::shared_ptr<VolumeClient> find_cached_bucket(Client& client, const std::string& name,
                                                 const std::set<std::string>& displaced_names,
                                                 const std::set<VolumeId>& deleted_ids) {
  std::shared_ptr<VolumeClient> volume = displaced_names.contains(name) ? nullptr : client.find_cached_volume(name);
  if (!volume || !is_bucket(*volume) || deleted_ids.contains(volume->get_configuration().volume)) return nullptr;
  return volume;
}

Task<Result<std::shared_ptr<VolumeClient>>> open_volume_with_retries(Client& client, std::string name) {
  return retry_while_unreachable(client.get_retry_timeout(),
                                 std::bind_front(&Client::open_volume, &client, std::move(name)));
}

Task<Status> publish_unused_bucket(Transport& transport, VolumeClient& volume) {
  if (volume.get_configuration().properties.tenant.empty()) co_return Status();
  FHV_TRY_VALUE(co_return, listed, co_await bucket::execute_operation(volume, bucket::ListKeys{}));
  if (std::ranges::count(listed.reply.keys, bucket::KeyState::active, &bucket::KeyEntry::state) != 0)
    co_return Status();
  co_return co_await activate_name_entry(transport, volume.get_configuration());
}

}  // namespace fhv::s3
