#include "replication/data_digest.h"

#include <numeric>

#include "replication/intact_changes.h"
#include "store/packed_changes.h"
#include "store/payload_hasher.h"

namespace fhv {
namespace {

constexpr std::size_t kStepSize = 128 * kKiB;

struct PayloadSpan {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

void append_span(std::vector<PayloadSpan>& spans, PayloadSpan span) {
  if (spans.empty() || spans.back().offset + spans.back().length != span.offset) return spans.push_back(span);
  spans.back().length += span.length;
}

// Calls `visit` with each extent of `changes`, each part of it that `reply` compares, and the offset of that part in a
// payload of the extents that `is_in_payload` accepts.
void visit_compared_parts(const std::vector<Change>& changes, const CompareIndexReply& reply, const auto& is_in_payload,
                          const auto& visit) {
  std::vector<AddressRange> excluded = reply.changed;
  excluded.insert(excluded.end(), reply.lost.begin(), reply.lost.end());
  excluded.push_back({reply.next, {.space = Address::Space::end}});
  const std::vector<Change> parts = select_live_parts(changes, std::move(excluded));
  auto part = parts.begin();
  for (std::uint64_t payload_offset = 0; const Change& change : changes) {
    const Operation& extent = change.operation;
    if (extent.type != Operation::Type::write_extent) continue;
    for (; part != parts.end(); ++part) {
      const Operation& selected = part->operation;
      if (selected.type != Operation::Type::write_extent) continue;
      const std::uint64_t offset = selected.offset - extent.offset;
      if (part->sequence != change.sequence || selected.object != extent.object || offset >= extent.length) break;
      visit(change, PayloadSpan{payload_offset + offset, selected.length});
    }
    if (is_in_payload(change)) payload_offset += extent.length;
  }
}

// Returns the checksums of the consecutive parts of `spans` that have `sizes`. Precondition: no size is 0, and they
// have the sum of the spans' lengths.
std::optional<std::vector<std::uint64_t>> hash_parts(const PayloadReader& payload,
                                                     const std::vector<PayloadSpan>& spans,
                                                     const std::vector<std::uint32_t>& sizes) {
  const Bytes buffer = Bytes::allocate(kStepSize);
  std::vector<std::uint64_t> checksums;
  store::PayloadHasher hasher;
  std::size_t hashed_size = 0;  // Of the current part.
  for (PayloadSpan span : spans) {
    while (span.length > 0) {
      const std::size_t step_size = std::min(span.length, kStepSize);
      if (!payload.read_bytes(span.offset, {buffer.mutable_data(), step_size})) return std::nullopt;
      span = {span.offset + step_size, span.length - step_size};
      for (std::string_view bytes = buffer.view().substr(0, step_size); !bytes.empty();) {
        const std::string_view part = bytes.substr(0, sizes[checksums.size()] - hashed_size);
        hasher.add_bytes(part);
        bytes.remove_prefix(part.size());
        hashed_size += part.size();
        if (hashed_size < sizes[checksums.size()]) continue;
        checksums.push_back(hasher.take_checksum());
        hashed_size = 0;
      }
    }
  }
  return checksums;
}

Task<std::optional<std::vector<std::uint64_t>>> run_hash_job(Store& store, std::shared_ptr<const PayloadReader> payload,
                                                             std::vector<PayloadSpan> spans,
                                                             std::vector<std::uint32_t> sizes) {
  const auto checksums = std::make_shared<std::optional<std::vector<std::uint64_t>>>(std::in_place);
  if (!spans.empty()) {
    auto job = [checksums, payload = std::move(payload), spans = std::move(spans), sizes = std::move(sizes)] {
      *checksums = hash_parts(*payload, spans, sizes);
    };
    const Future<Done> hashed = store.run_background_job(std::move(job));
    co_await hashed;
  }
  co_return std::move(*checksums);
}

std::uint64_t combine_checksums(const std::vector<std::uint32_t>& checksums) {
  store::PayloadHasher hasher;
  hasher.add_bytes({reinterpret_cast<const char*>(checksums.data()), checksums.size() * sizeof(std::uint32_t)});
  return hasher.take_checksum();
}

// The digest of data that is not divided into parts.
std::uint64_t get_whole_digest(const std::vector<std::uint64_t>& checksums) {
  return checksums.empty() ? compute_payload_checksum({}) : checksums.front();
}

}  // namespace

bool lacks_checksum(const Change& change) { return change.operation.checksum == 0; }

Task<bool> add_data_digest(Store& store, const StreamedChanges& data, bool is_filtered, CompareIndexReply& reply) {
  const auto is_in_payload = [&](const Change& change) { return !is_filtered || lacks_checksum(change); };
  std::vector<std::uint32_t> sizes, checksums;  // A checksum of 0 stands for a part that must be read.
  std::vector<PayloadSpan> read_spans;
  std::vector<std::uint32_t> read_sizes;
  bool is_complete = true;
  visit_compared_parts(data.batch.changes, reply, is_in_payload, [&](const Change& change, PayloadSpan span) {
    const std::uint32_t checksum = is_in_payload(change) ? 0 : change.operation.checksum;
    is_complete &= checksum == 0 || span.length == change.operation.length;
    if (checksum != 0 || checksums.empty() || checksums.back() != 0) {
      checksums.push_back(checksum);
      sizes.push_back(0);
      if (checksum == 0) read_sizes.push_back(0);
    }
    sizes.back() += span.length;
    if (checksum != 0) return;
    read_sizes.back() += span.length;
    append_span(read_spans, span);
  });
  if (!is_complete) co_return false;
  const bool is_divided = read_sizes.size() < sizes.size();
  const auto hashed = co_await run_hash_job(store, data.payload, std::move(read_spans), std::move(read_sizes));
  if (!hashed) co_return false;
  for (auto next = hashed->begin(); std::uint32_t& checksum : checksums) {
    if (checksum == 0) checksum = compute_extent_checksum(*next++);
  }
  reply.data_digest = is_divided ? combine_checksums(checksums) : get_whole_digest(*hashed);
  if (is_divided) reply.part_sizes = std::move(sizes);
  co_return true;
}

Task<std::optional<bool>> match_data_digest(Store& store, const StreamedChanges& data, const CompareIndexReply& reply) {
  std::vector<PayloadSpan> spans;
  std::uint64_t size = 0;
  visit_compared_parts(
      data.batch.changes, reply, [](const Change&) { return true; },
      [&](const Change&, PayloadSpan span) {
        append_span(spans, span);
        size += span.length;
      });
  std::vector<std::uint32_t> sizes = reply.part_sizes;
  if (sizes.empty() && size > 0) sizes.push_back(size);
  if (std::ranges::count(sizes, 0) > 0 || std::accumulate(sizes.begin(), sizes.end(), 0UZ) != size) co_return false;
  const auto hashed = co_await run_hash_job(store, data.payload, std::move(spans), std::move(sizes));
  if (!hashed) co_return std::nullopt;
  if (reply.part_sizes.empty()) co_return get_whole_digest(*hashed) == reply.data_digest;
  std::vector<std::uint32_t> checksums(hashed->size());
  std::ranges::transform(*hashed, checksums.begin(), compute_extent_checksum);
  co_return combine_checksums(checksums) == reply.data_digest;
}

}  // namespace fhv
