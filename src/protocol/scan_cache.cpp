#include "protocol/scan_cache.h"

#include <xxhash.h>

#include <unordered_map>

namespace fhv {
namespace {

ScanCache::Entry make_entry(VolumeStatus status) {
  status.last_sequence = status.written_bytes = 0;
  // The copy releases the encoder's spare capacity.
  Bytes encoded = Bytes::copy_from(encode(status).view());
  const StatusDigest digest{XXH3_64bits(encoded.data(), encoded.size())};
  return {status.configuration.volume, digest, std::move(encoded)};
}

}  // namespace

void omit_known_statuses(ScanReply& reply, const std::vector<StatusDigest>& known_digests) {
  if (known_digests.empty()) return;
  std::unordered_map<StatusDigest, std::size_t> indexes;
  for (std::size_t index = 0; index < known_digests.size(); ++index) indexes[known_digests[index]] = index;
  reply.unchanged_flags.assign(known_digests.size(), 0);
  std::erase_if(reply.volumes, [&](const VolumeStatus& status) {
    const auto known = indexes.find(make_entry(status).digest);
    if (known != indexes.end()) reply.unchanged_flags[known->second] = 1;
    return known != indexes.end();
  });
}

std::vector<ScanCache::Entry> ScanCache::prepare_request(ScanRequest& request) const {
  std::vector<Entry> known_entries;
  for (const VolumeId id : request.volumes) {
    const auto entry = entries_.find(id);
    if (entry != entries_.end() && id >= request.page.first_volume) known_entries.push_back(entry->second);
  }
  if (request.volumes.empty()) {
    for (auto entry = entries_.lower_bound(request.page.first_volume);
         entry != entries_.end() && known_entries.size() < request.page.max_count; ++entry) {
      known_entries.push_back(entry->second);
    }
  }
  request.known_digests.clear();
  for (const Entry& entry : known_entries) request.known_digests.push_back(entry.digest);
  return known_entries;
}

void ScanCache::complete_reply(const ScanRequest& request, const std::vector<Entry>& known_entries, ScanReply& reply) {
  const std::size_t changed_count = reply.volumes.size();
  reply.unchanged_flags.resize(known_entries.size());
  for (std::size_t index = 0; index < known_entries.size(); ++index) {
    const Entry& entry = known_entries[index];
    if (reply.unchanged_flags[index] != 0) {
      reply.volumes.push_back(decode<VolumeStatus>(entry.encoded_status).value());
    } else if (!request.includes_only_residual && (!reply.next_volume || entry.volume < *reply.next_volume)) {
      entries_.erase(entry.volume);
    }
  }
  for (std::size_t index = 0; index < changed_count; ++index)
    entries_[reply.volumes[index].configuration.volume] = make_entry(reply.volumes[index]);
}

}  // namespace fhv
