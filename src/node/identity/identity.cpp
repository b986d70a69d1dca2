#include "node/identity/identity.h"

#include "node/identity/bans.h"
#include "protocol/identity_messages.h"

namespace fhv {
namespace {

constexpr std::size_t kIntroductionCount = 8;
constexpr std::size_t kMaxAttemptCount = 32;
constexpr Duration kRootKeyCheckInterval = 10s;

using Reply = ExchangeIdentitiesRequest::Reply;

void remember_peer(NodeContext& node, Member peer) {
  observe_live_peer(node, peer);
  if (std::ranges::count(node.known_peers, peer.id, &Member::id) > 0) return;
  node.known_peers.push_back(std::move(peer));
  node.save_intent();
  std::ignore = node.store.sync();
}

Task<Result<Reply>> handle_exchange(NodeContext& node, ExchangeIdentitiesRequest request) {
  if (request.sender) {
    remember_peer(node, std::move(*request.sender));
    node.disk_check.schedule_review();
  }
  Reply reply{node.self};
  std::ranges::copy_if(node.known_peers, std::back_inserter(reply.known_peers),
                       [&](const Member& peer) { return std::ranges::count(request.names, peer.name) > 0; });
  co_return reply;
}

}  // namespace

Task<Status> check_cluster_membership(const NodeMetadata& metadata, Transport& transport) {
  const std::vector<std::string>& stored_ids = metadata.root_key_ids;
  if (stored_ids.empty() ||
      std::ranges::find_first_of(stored_ids, transport.compute_file_digests().root_key_ids) != stored_ids.end())
    co_return Status();
  // The node can have been down throughout a rotation.
  std::vector<Task<Result<Reply>>> calls;
  for (const NodeEntry& entry : transport.list_nodes())
    calls.push_back(transport.call(entry.name, ExchangeIdentitiesRequest{.names = {metadata.name}}));
  for (Task<Result<Reply>>& call : calls) {
    const Result<Reply> reply = co_await call;
    if (reply && std::ranges::count(reply->known_peers, metadata.id, &Member::id) > 0) co_return Status();
  }
  co_return make_error(
      ErrorCode::invalid_argument,
      "the data directory may belong to another cluster: it was last used with other root keys, and no "
      "running node knows its id {:016x}; erase it, or if it is this cluster's, start once with "
      "--accept-new-keys",
      metadata.id.value);
}

Task<> store_root_key_ids(NodeContext& node) {
  const std::vector<std::string> key_ids = node.transport.compute_file_digests().root_key_ids;
  const bool has_changed = std::exchange(node.root_key_ids, key_ids) != key_ids;
  if (has_changed || !node.signer.has_keys()) node.signer.set_root_keys(node.options.load_root_keys());
  if (!has_changed) co_return;
  node.save_intent();
  co_await node.store.sync();
}

Task<> follow_root_keys(NodeContext& node) {
  while (true) {
    co_await store_root_key_ids(node);
    co_await sleep_for(kRootKeyCheckInterval);
  }
}

Task<> introduce_node(NodeContext& node) {
  std::vector<NodeEntry> entries = node.transport.list_nodes();
  std::erase_if(entries, [&](const NodeEntry& entry) { return entry.name == node.self.name; });
  const ExchangeIdentitiesRequest request{.sender = node.self};
  for (std::size_t index = 0, answer_count = 0;
       index < std::min(entries.size(), kMaxAttemptCount) && answer_count < kIntroductionCount; ++index) {
    std::swap(entries[index], entries[index + draw_random() % (entries.size() - index)]);
    Result<Reply> reply = co_await node.transport.call(entries[index].name, request, {.timeout = 1s});
    if (!reply) continue;
    remember_peer(node, std::move(reply->node));
    ++answer_count;
  }
}

void add_identity_handler(Dispatcher& dispatcher, NodeContext& node) {
  dispatcher.add_handler<ExchangeIdentitiesRequest>(Identity::Role::administrator,
                                                    [&node](ExchangeIdentitiesRequest request, const Identity&) {
                                                      return handle_exchange(node, std::move(request));
                                                    });
}

}  // namespace fhv
