#include "client/hint_reader.h"

namespace fhv {
namespace {

constexpr Duration kLookupTimeout = 3s;
// How long a lookup waits for further holders, if a reply has a hint and if none has.
constexpr Duration kStragglerTimeoutWithHint = 20ms, kStragglerTimeoutWithoutHint = 400ms;
constexpr Duration kFailureBackoff = 200ms;

}  // namespace

Task<std::vector<QueryHintsReply>> HintReader::fetch_hints(std::vector<std::string> holder_names, std::string name,
                                                           VolumeId volume) {
  const auto lookup = std::make_shared<Lookup>(std::move(name), volume, holder_names.size());
  for (const std::string& holder_name : holder_names) {
    const auto [entry, is_new] = queues_.try_emplace(holder_name);
    entry->second.push_back(lookup);
    if (is_new) scope_.spawn(run_queries(holder_name));
  }
  Instant deadline = get_time() + kLookupTimeout;
  while (lookup->pending_count > 0 && co_await lookup->changed.wait_until(deadline)) {
    for (const QueryHintsReply& reply : lookup->replies) {
      const Duration timeout = reply.hints.empty() ? kStragglerTimeoutWithoutHint : kStragglerTimeoutWithHint;
      deadline = std::min(deadline, get_time() + timeout);
    }
  }
  co_return lookup->replies;
}

Task<> HintReader::run_queries(std::string holder_name) {
  co_await defer_until_idle();  // Lets the lookups of this scheduler pass share the first call.
  for (auto& queue = queues_.at(holder_name); !queue.empty();) {
    QueryHintsRequest request;
    std::vector<std::shared_ptr<Lookup>> lookups;
    for (; !queue.empty() && lookups.size() < kMaxHintQuerySize; queue.pop_front()) {
      const std::shared_ptr<Lookup> lookup = queue.front().lock();
      if (!lookup) continue;
      lookups.push_back(lookup);
      if (lookup->volume) {
        request.volumes.push_back(lookup->volume);
      } else {
        request.names.push_back(lookup->name);
      }
    }
    if (lookups.empty()) break;
    const Result<QueryHintsReply> reply = co_await transport_.call(holder_name, request, {.timeout = kLookupTimeout});
    // A failure also ends the lookups that have queued meanwhile.
    for (; !reply && !queue.empty(); queue.pop_front()) {
      if (!queue.front().expired()) lookups.push_back(queue.front().lock());
    }
    for (const std::shared_ptr<Lookup>& lookup : lookups) {
      --lookup->pending_count;
      lookup->changed.notify_all();
      if (!reply) continue;
      QueryHintsReply& matches = lookup->replies.emplace_back(reply->node, reply->banned_nodes);
      std::ranges::copy_if(reply->hints, std::back_inserter(matches.hints), [&](const LocationHint& hint) {
        return lookup->volume ? hint.volume == lookup->volume : hint.root == hint.volume && hint.name == lookup->name;
      });
    }
    if (!reply) co_await sleep_for(draw_jitter(kFailureBackoff));
  }
  queues_.erase(holder_name);
}

}  // namespace fhv
