#pragma once

#include <map>

#include "protocol/keeper_messages.h"
#include "rpc/transport.h"

namespace fhv {

struct NodeContext;

// It stays after the node has chosen other keepers, since an old disk of that node still lists this one.
struct KeptPosition {
  NodeId node;
  std::string name;
  LogPosition position;
};

// Stores the log positions of the nodes that have chosen this one as a keeper (R28).
class Keeper {
 public:
  explicit Keeper(NodeContext& node) : node_(node) {}

  // Call it once. The keeper must outlive `dispatcher`.
  void start(Dispatcher& dispatcher, const std::vector<KeptPosition>& positions);

 private:
  Task<Result<KeepPositionReply>> handle_keep(KeepPositionRequest request);
  Task<> run_announcements();

  NodeContext& node_;
  std::map<NodeId, KeptPosition> positions_;
  TaskScope scope_;
};

}  // namespace fhv
