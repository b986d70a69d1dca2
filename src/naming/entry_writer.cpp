#include "naming/entry_writer.h"

#include <algorithm>
#include <set>

#include "naming/spread_nodes.h"

namespace fhv {
namespace {

constexpr std::size_t kCandidateCount = 12;
constexpr Duration kCandidateLifetime = 60s;
// After this long without a result, further nodes are asked. Each such round also lowers the required count by one.
constexpr Duration kHedgeDelay = 100ms;
constexpr CallOptions kStoreCall{.channel = Channel::data, .timeout = 2s};

}  // namespace

struct EntryWriter::Write {
  Method method{};
  ByteChain body;
  std::set<std::string> asked_names;
  std::set<std::string> pending_names;
  std::size_t stored_count = 0;
  std::vector<AdminEntry> superseding_entries;
  Error error{ErrorCode::unsupported, "no other node is listed"};
  bool has_refusal = false;
  bool has_asked_all = false;
  Signal answered;
};

std::vector<std::string> EntryWriter::list_candidates(EntryGroup group, bool includes_all) {
  if (get_time() >= expiry_time_) {
    expiry_time_ = get_time() + kCandidateLifetime;
    candidates_.clear();
    failed_names_.clear();
  }
  std::vector<std::string>& cached_names = candidates_[group];
  std::vector<std::string> names = cached_names;
  if (names.empty() || includes_all) {
    names.clear();
    for (NodeEntry& node :
         select_spread_nodes(transport_.list_nodes(), group, includes_all ? SIZE_MAX : kCandidateCount)) {
      if (node.name != own_name_) names.push_back(std::move(node.name));
    }
    cached_names.assign(names.begin(), names.begin() + std::min<std::ptrdiff_t>(std::ssize(names), kCandidateCount));
  }
  std::vector<std::string> failed_names;
  const auto has_failed = [this](const std::string& name) { return failed_names_.contains(name); };
  std::ranges::copy_if(names, std::back_inserter(failed_names), has_failed);
  std::erase_if(names, has_failed);
  std::ranges::move(failed_names, std::back_inserter(names));
  return names;
}

Task<> EntryWriter::call_holder(std::string name, std::shared_ptr<Write> shared_write) {
  Write& write = *shared_write;
  Result<EntriesReply> reply = co_await Transport::decode_reply<EntriesReply>(
      transport_.start_call(name, std::to_underlying(write.method), write.body, kStoreCall));
  write.pending_names.erase(name);
  if (reply) {
    ++write.stored_count;
    failed_names_.erase(name);
    std::ranges::move(reply->entries, std::back_inserter(write.superseding_entries));
  } else {
    failed_names_.insert(name);
    write.has_refusal |= reply.error().code == ErrorCode::wrong_state;
    write.error = std::move(reply.error());
  }
  write.answered.notify_all();
}

Task<Result<std::vector<AdminEntry>>> EntryWriter::send_body(EntryGroup group, Method method, ByteChain body) {
  const auto shared_write = std::make_shared<Write>(method, std::move(body));
  Write& write = *shared_write;
  const auto has_failed = [this](const std::string& name) { return failed_names_.contains(name); };
  TaskScope calls;
  std::vector<std::string> names = list_candidates(group, false);
  std::size_t next_index = 0;
  std::size_t overdue_count = 0;  // Of the pending calls.
  std::size_t required_count = kCopyCount;
  for (Instant hedge_time = get_time() + kHedgeDelay; write.stored_count < required_count;) {
    // Every candidate can be draining, or have been removed from the inventory.
    if (next_index == names.size() && write.stored_count == 0 && write.pending_names.empty() &&
        !std::exchange(write.has_asked_all, true)) {
      names = list_candidates(group, true);
      std::erase_if(names, [&](const std::string& name) { return write.asked_names.contains(name); });
      if (!write.has_refusal) names.resize(std::min(names.size(), kCandidateCount));
      next_index = 0;
    }
    overdue_count = std::min(overdue_count, write.pending_names.size());
    if (next_index < names.size() && write.stored_count + write.pending_names.size() - overdue_count < kCopyCount) {
      const std::string& name = names[next_index++];
      write.asked_names.insert(name);
      write.pending_names.insert(name);
      (has_failed(name) ? unawaited_calls_ : calls).spawn(call_holder(name, shared_write));
    } else if (write.pending_names.empty() ||
               (write.stored_count > 0 && std::ranges::all_of(write.pending_names, has_failed))) {
      break;
    } else if (!co_await write.answered.wait_until(hedge_time)) {
      if (overdue_count > 0 || next_index == names.size())
        required_count = std::max<std::size_t>(required_count - 1, 1);
      overdue_count = write.pending_names.size();
      hedge_time = get_time() + kHedgeDelay;
    }
  }
  failed_names_.merge(write.pending_names);
  if (write.stored_count > 0) co_return std::move(write.superseding_entries);
  co_return std::unexpected(std::move(write.error));
}

}  // namespace fhv
