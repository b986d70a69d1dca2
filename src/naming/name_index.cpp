#include "naming/name_index.h"

#include <fmt/ranges.h>

#include "ownership/bucket_names.h"

namespace fhv {
namespace {

constexpr std::size_t kInformantCount = 8;
constexpr std::size_t kSufficientAnswerCount = 3;
constexpr CallOptions kDiscoveryCall{.timeout = 1s};
constexpr Duration kQueryTimeout = 3s;
constexpr Duration kTimeoutPerUpdate = 1ms;

// Yields the replies to one request in the order of their arrival.
class ReplyQueue {
 public:
  ReplyQueue(Transport& transport, const std::vector<std::string>& node_names, const QueryNamesRequest& request,
             CallOptions options)
      : pending_count_(node_names.size()) {
    const ByteChain body = encode_chain(request);
    for (const std::string& name : node_names)
      calls_.spawn(receive_reply(transport.start_call(name, std::to_underlying(request.kMethod), body, options)));
  }

  // Yields nullopt once every call has ended.
  Task<std::optional<Result<NameIndexReply>>> take_reply() {
    while (replies_.empty() && pending_count_ > 0) co_await replied_.wait();
    if (replies_.empty()) co_return std::nullopt;
    Result<NameIndexReply> reply = std::move(replies_.back());
    replies_.pop_back();
    co_return reply;
  }

 private:
  Task<> receive_reply(Future<Result<Bytes>> call) {
    Result<NameIndexReply> reply = co_await Transport::decode_reply<NameIndexReply>(std::move(call));
    replies_.push_back(std::move(reply));
    --pending_count_;
    replied_.notify_all();
  }

  std::size_t pending_count_;
  std::vector<Result<NameIndexReply>> replies_;
  Signal replied_;
  TaskScope calls_;
};

}  // namespace

NameEntry make_name_entry(const Configuration& configuration, NameState state) {
  const VolumeProperties& properties = configuration.properties;
  return {configuration.volume, properties.name, properties.kind == VolumeKind::bucket ? properties.tenant : "",
          properties.created_unix_ms, state};
}

bool may_have_name(const NameEntry& entry, std::string_view name) {
  return entry.name == name || (!entry.tenant.empty() && entry.name == get_original_name(name));
}

void advance_entry(NameEntry& entry, const NameEntry& update) {
  entry.state = std::max(entry.state, update.state);
  entry.requires_activation |= update.requires_activation;
  if (entry.tenant.empty()) entry.tenant = update.tenant;
  if (is_displaced_name(update.name)) entry.name = update.name;
}

void merge_entries(NameEntries& entries, const std::vector<NameEntry>& updates) {
  for (const NameEntry& update : updates)
    advance_entry(entries.try_emplace(update.volume, update).first->second, update);
}

bool has_quorum(const NameRoster& roster, const std::vector<Member>& nodes) {
  std::size_t count = 0;
  std::size_t listed_boot_count = 0;
  for (const Member& registrar : roster.registrars) {
    const auto node = std::ranges::find(nodes, registrar.id, &Member::id);
    if (node == nodes.end()) continue;
    ++count;
    if (node->boot == registrar.boot) ++listed_boot_count;
  }
  return 2 * listed_boot_count > roster.registrars.size() || is_quorum_after_restarts(roster, count);
}

bool is_quorum_after_restarts(const NameRoster& roster, std::size_t registrar_count) {
  return 2 * registrar_count > roster.registrars.size() + 1;
}

Task<NameRoster> discover_roster(Transport& transport, std::vector<std::string> node_names) {
  const std::size_t count = std::min(kInformantCount, node_names.size());
  for (std::size_t index = 0; index < count; ++index)
    std::swap(node_names[index], node_names[index + draw_random() % (node_names.size() - index)]);
  node_names.resize(count);
  ReplyQueue replies(transport, node_names, {}, kDiscoveryCall);
  for (std::size_t answer_count = 0; answer_count < kSufficientAnswerCount;) {
    const std::optional<Result<NameIndexReply>> reply = co_await replies.take_reply();
    if (!reply) break;
    if (*reply && (*reply)->record.chosen.epoch != 0) co_return (*reply)->record.chosen;
    if (*reply) ++answer_count;
  }
  co_return NameRoster{};
}

Task<NameRoster> discover_roster(Transport& transport) {
  std::vector<std::string> names;
  for (NodeEntry& entry : transport.list_nodes()) names.push_back(std::move(entry.name));
  return discover_roster(transport, std::move(names));
}

Task<Result<NameEntries>> query_names(Transport& transport, QueryNamesRequest request) {
  if (request.roster.epoch == 0) co_return make_error(ErrorCode::not_found, "no node that answered has a name index");
  std::vector<std::string> missing_names;
  missing_names.reserve(request.roster.registrars.size());
  for (const Member& registrar : request.roster.registrars) missing_names.push_back(registrar.name);
  const Duration timeout = kQueryTimeout + static_cast<std::int64_t>(request.updates.size()) * kTimeoutPerUpdate;
  ReplyQueue replies(transport, missing_names, request, {.timeout = timeout});
  std::vector<Member> granting_nodes;
  NameEntries entries;
  bool has_rolled_back_registrar = false;  // A quorum tolerates one (R28).
  while (!has_quorum(request.roster, granting_nodes)) {
    std::optional<Result<NameIndexReply>> reply = co_await replies.take_reply();
    if (!reply) {
      co_return make_error(ErrorCode::unreachable,
                           "the name index needs a majority of its {} registrars, but lacks {}: start or retire them",
                           request.roster.registrars.size(), fmt::join(missing_names, ", "));
    }
    if (!*reply) continue;
    NameIndexReply& answer = **reply;
    if (answer.record.chosen.epoch > request.roster.epoch) {
      request.roster = std::move(answer.record.chosen);
      co_return co_await query_names(transport, std::move(request));
    }
    if (answer.record.promise > request.roster.epoch)
      co_return make_error(ErrorCode::busy, "the name index is being rebuilt");
    if (!answer.is_granted) continue;
    if (answer.is_rolled_back && std::exchange(has_rolled_back_registrar, true)) {
      std::ranges::replace(missing_names, answer.node.name, answer.node.name + " (old disk)");
      continue;
    }
    std::erase(missing_names, answer.node.name);
    granting_nodes.push_back(std::move(answer.node));
    merge_entries(entries, answer.entries);
  }
  std::erase_if(entries, [&](const auto& entry) {
    return entry.second.state == NameState::deleted ||
           (entry.second.is_reservation() && !request.includes_reservations);
  });
  co_return entries;
}

}  // namespace fhv
