#pragma once

#include <list>
#include <map>

#include "base/bytes.h"
#include "base/ids.h"
#include "io/task.h"

namespace fhv {

// Bounds a client's unanswered requests to volumes with a rate limit. They wait at their owner, which stops reading a
// connection that has 128 MiB or 16,384 of them, although all of its volumes share that connection.
class LimitedTraffic {
  struct VolumeLoad {
    std::size_t byte_count = 0;
    std::list<Signal> waiters;
  };
  struct NodeLoad {
    std::size_t byte_count = 0;
    std::map<VolumeId, VolumeLoad> volumes;  // Those with a request.
  };

 public:
  // One request, from before it is sent until it is answered. It must not outlive `traffic`.
  class Request {
   public:
    Request(LimitedTraffic& traffic, const std::string& node_name, VolumeId volume, std::size_t byte_count);
    Request(const Request&) = delete;
    ~Request();
    // Yields once the request may be sent. A volume's requests pass in order.
    Task<> wait_for_admission();

   private:
    bool can_send() const;

    NodeLoad& node_;
    const VolumeId volume_id_;
    VolumeLoad& volume_;
    const std::size_t byte_count_;
    std::optional<std::list<Signal>::iterator> waiter_;
  };

 private:
  std::map<std::string, NodeLoad> nodes_;
};

}  // namespace fhv
