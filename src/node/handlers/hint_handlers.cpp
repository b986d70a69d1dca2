// The location hints that this node holds.

#include "base/try.h"
#include "node/handlers/handlers.h"
#include "node/registry/hint_publisher.h"

namespace fhv {
namespace {

// Also ends a hint whose generation only nodes that were retired since have chosen.
constexpr Duration kHintLifetime = 3 * kHintRefreshInterval;

class HintTable {
 public:
  explicit HintTable(const NodeContext& node) : node_(node) {}

  Task<Result<EmptyReply>> handle_publication(PublishHintsRequest request) {
    FHV_TRY(co_return, node_.check_peer(request.sender));
    erase_expired_hints();
    for (LocationHint& hint : request.hints) {
      const VolumeId id = hint.volume;
      if (const auto stored = entries_.find(id); stored != entries_.end()) {
        if (stored->second.hint.generation > hint.generation) continue;
        erase_entry(stored);
      }
      if (hint.member_names.empty()) continue;
      if (hint.root == id) ids_by_name_.emplace(hint.name, id);
      entries_[id] = {std::move(hint), get_time() + kHintLifetime};
    }
    co_return EmptyReply{};
  }

  Task<Result<QueryHintsReply>> handle_query(QueryHintsRequest request, const Identity& identity) {
    if (const std::size_t size = request.names.size() + request.volumes.size(); size > kMaxHintQuerySize)
      co_return make_error(ErrorCode::invalid_argument, "{} hints exceed the limit of {}", size, kMaxHintQuerySize);
    erase_expired_hints();
    std::set<VolumeId> ids(request.volumes.begin(), request.volumes.end());
    for (const std::string& name : request.names) {
      for (auto match = ids_by_name_.lower_bound({name, {}}); match != ids_by_name_.end() && match->first == name;
           ++match)
        ids.insert(match->second);
    }
    QueryHintsReply reply{node_.self, node_.intent.banned_nodes};
    for (const VolumeId id : ids) {
      const auto entry = entries_.find(id);
      if (entry != entries_.end() && identity.may_access(entry->second.hint.name, entry->second.hint.root))
        reply.hints.push_back(entry->second.hint);
    }
    co_return reply;
  }

  Task<Result<ClaimExpiryScanReply>> handle_scan_claim(ClaimExpiryScanRequest request) {
    const bool is_granted = get_time() >= scan_grant_time_ + request.max_age_ms * 1ms;
    if (is_granted) scan_grant_time_ = get_time();
    co_return ClaimExpiryScanReply{is_granted};
  }

 private:
  struct Entry {
    LocationHint hint;
    Instant expiry_time;
  };
  using Entries = std::map<VolumeId, Entry>;

  Entries::iterator erase_entry(Entries::iterator entry) {
    ids_by_name_.erase({entry->second.hint.name, entry->first});
    return entries_.erase(entry);
  }

  void erase_expired_hints() {
    const Instant now = get_time();
    if (now < next_sweep_time_) return;
    next_sweep_time_ = now + kHintRefreshInterval;
    for (auto entry = entries_.begin(); entry != entries_.end();)
      entry = entry->second.expiry_time <= now ? erase_entry(entry) : std::next(entry);
  }

  const NodeContext& node_;
  Entries entries_;
  std::set<std::pair<std::string, VolumeId>> ids_by_name_;  // Of the roots.
  Instant next_sweep_time_;
  Instant scan_grant_time_ = Instant::min();
};

}  // namespace

void add_hint_handlers(Dispatcher& dispatcher, HandlerContext& context) {
  const auto table = std::make_shared<HintTable>(context.node);
  dispatcher.add_handler<PublishHintsRequest>(
      Identity::Role::administrator,
      [table](PublishHintsRequest request, const Identity&) { return table->handle_publication(std::move(request)); });
  dispatcher.add_handler<QueryHintsRequest>(Identity::Role::tenant,
                                            [table](QueryHintsRequest request, const Identity& identity) {
                                              return table->handle_query(std::move(request), identity);
                                            });
  dispatcher.add_handler<ClaimExpiryScanRequest>(
      Identity::Role::administrator,
      [table](ClaimExpiryScanRequest request, const Identity&) { return table->handle_scan_claim(request); });
  context.node.install_observers.emplace_back(
      std::bind_front(&HintPublisher::handle_install, std::make_shared<HintPublisher>(context.node, context.volumes)));
}

}  // namespace fhv
