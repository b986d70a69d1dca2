#pragma once

#include <functional>
#include <map>
#include <memory>

#include "io/task.h"
#include "protocol/client_messages.h"

namespace fhv {

class VolumeTable;

// Delivers recalls and updates to the mounts of the file trees that this node owns, and delays the requests that depend
// on them. The capabilities are stored in each tree, so this holds only what the waiting requests imply: after a change
// of the generation, their resends rebuild it.
class RecallService {
 public:
  // Authorizes one request, and runs it on the owner's pipeline.
  using Executor = std::function<Task<Result<IoReply>>(IoRequest)>;

  explicit RecallService(VolumeTable& volumes) : volumes_(volumes) {}

  // Serves a request for a volume of any kind.
  Task<Result<IoReply>> serve_request(IoRequest request, Executor execute);

 private:
  class FileCall;
  struct TreeState;

  // The state lasts while a request refers to it.
  std::shared_ptr<TreeState> get_tree(const Target& target);
  std::shared_ptr<TreeState> find_tree(const Target& target) const;

  VolumeTable& volumes_;
  std::map<std::pair<VolumeId, Generation>, std::weak_ptr<TreeState>> trees_;
  std::uint64_t last_notice_id_ = 0;
  std::size_t delayed_bytes_ = 0;  // The payload of the requests that await a release or an acknowledgement.
};

}  // namespace fhv
