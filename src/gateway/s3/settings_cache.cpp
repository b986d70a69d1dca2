#include "gateway/s3/settings_cache.h"

#include "client/bucket_client.h"
#include "gateway/s3/settings.h"
#include "ownership/bucket_names.h"

namespace fhv::s3 {
namespace {

constexpr std::size_t kMaxStoredBytes = 32 * kMiB;
constexpr std::size_t kEntryOverhead = 512;

}  // namespace

SettingsCache::Settings SettingsCache::find_settings(VolumeId root) const {
  const auto found = settings_.find(root);
  return found == settings_.end() ? nullptr : found->second;
}

Task<Result<SettingsCache::Settings>> SettingsCache::fetch_settings(std::shared_ptr<VolumeClient> range) {
  const auto [entry, is_idle] = next_reads_.try_emplace(range->get_configuration().volume);
  if (!entry->second) entry->second.emplace();
  Read read = *entry->second;
  if (is_idle) scope_.spawn(run_reads(std::move(range)));
  co_await read.wait_until(Instant::max());
  co_return read.get_value();
}

Task<> SettingsCache::run_reads(std::shared_ptr<VolumeClient> range) {
  const VolumeId id = range->get_configuration().volume;
  while (std::optional<Read> read = std::exchange(next_reads_[id], std::nullopt))
    read->set_value(co_await read_settings(*range));
  next_reads_.erase(id);
}

Task<Result<SettingsCache::Settings>> SettingsCache::read_settings(VolumeClient& range) {
  const VolumeId id = get_root_id(range.get_configuration());
  const Settings known = find_settings(id);
  const bucket::GetSettings command{known ? known->epoch : bucket::SettingsEpoch()};
  Result<bucket::GetSettings::Reply> reply = co_await bucket::run_operation(range, command);
  // An owner of release 0.4 cannot decode the command.
  if (!reply && reply.error().code == ErrorCode::invalid_argument && !known) co_return nullptr;
  if (!reply) co_return std::unexpected(std::move(reply.error()));
  if (reply->epoch == command.known_epoch) co_return known;
  if (has_parent(range.get_configuration().properties) && reply->epoch < command.known_epoch) co_return known;
  std::size_t byte_count = kEntryOverhead;
  for (const bucket::Setting& setting : reply->settings) byte_count += 2 * setting.value.size();
  S3Result<BucketSettings> parsed =
      parse_settings(std::move(*reply), get_original_name(range.get_configuration().properties.name));
  if (!parsed) co_return make_error(ErrorCode::unsupported, "{}", parsed.error().message);
  stored_bytes_ += byte_count;
  if (stored_bytes_ > kMaxStoredBytes) {
    settings_.clear();
    stored_bytes_ = byte_count;
  }
  co_return settings_[id] = std::make_shared<const BucketSettings>(std::move(*parsed));
}

}  // namespace fhv::s3
