#pragma once

#include "protocol/inventory_messages.h"

namespace fhv {

struct RevocationReport {
  std::size_t stored_count = 0;
  std::vector<std::string> unreachable_names;  // They fetch the revocations from the others.
  std::vector<std::string> outdated_names;     // Of version 0.4, which reads them only from its files.
};

// Stores `revocations` on every node that answers. It needs no quorum (R37).
Task<RevocationReport> spread_revocations(Transport& transport, Revocations revocations);

// The revocations that the nodes have, for a process that enforces them too. `transport` must outlive it.
class RevocationCache {
 public:
  explicit RevocationCache(Transport& transport) : transport_(transport) {}

  // Asks a few nodes first, unless that was done within the last second. It keeps what it has if none answers.
  Task<const Revocations*> fetch_revocations();
  void add_revocations(const Revocations& revocations) { merge_revocations(revocations_, revocations); }

 private:
  Task<> ask_node(std::string name, std::shared_ptr<std::size_t> awaited_count, Future<Done> refreshed);

  Transport& transport_;
  Revocations revocations_;
  Future<Done> refreshed_;
  Instant refresh_time_ = Instant::min();
  TaskScope calls_;
};

}  // namespace fhv
