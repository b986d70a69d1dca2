#pragma once

#include "client/block_client.h"

namespace fhv::nbd {

// Counts one connection of a block::Writer, which can have several, on any threads of the gateway.
class WriterConnection {
 public:
  WriterConnection(VolumeId volume, block::WriterId writer);
  WriterConnection(const WriterConnection&) = delete;
  WriterConnection& operator=(const WriterConnection&) = delete;
  // Without `close`, the connection counts as interrupted, and the writer stays recorded.
  ~WriterConnection();

  // For a connection that its client has closed. If it was the writer's last, removes the record from `disk`, and
  // retries while that is unavailable.
  Task<> close(block::DiskClient& disk);

 private:
  const std::pair<VolumeId, block::WriterId> key_;
  bool is_closed_ = false;
};

}  // namespace fhv::nbd
