#pragma once

#include "protocol/inventory_messages.h"

namespace fhv {

struct RevocationReport {
  std::size_t stored_count = 0;
  std::vector<std::string> unreachable_names;  // They fetch the revocations from the others.
};

// Stores `revocations` on every node that answers. It needs no quorum (R37), and fails with `unknown` if no node has
// confirmed them.
Task<Result<RevocationReport>> spread_revocations(Transport& transport, Revocations revocations);

// Yields what two nodes have. Fails like RevocationCache::refresh_revocations.
Task<Result<Revocations>> fetch_revocations(Transport& transport);

// Precedes an S3 access key in Revocations::token_names, which nodes of release 0.5 store and pass on too. No token
// has such a name. Only backups and imports read these entries; the buckets enforce the revocation.
inline constexpr std::string_view kAccessKeyPrefix = "s3:";

// The revocations that the nodes have, for a process that enforces them too. `transport` must outlive it.
class RevocationCache {
 public:
  explicit RevocationCache(Transport& transport) : transport_(transport) { calls_.spawn(run_periodic_refreshes()); }

  // Succeeds once get_revocations has what two nodes had a second ago. Fails with `unreachable` if they do not answer
  // within `timeout` of the query's start.
  Task<Status> refresh_revocations(Duration timeout = 3s);
  // May lack any later revocation than the last successful refresh.
  const Revocations& get_revocations() const { return revocations_; }
  void add_revocations(const Revocations& revocations) { merge_revocations(revocations_, revocations); }

 private:
  struct Query {
    Instant start_time = Instant::min();
    std::size_t awaited_count = 0;  // Of answers.
    std::size_t running_count = 0;  // Of calls.
    Future<Done> ended;
  };

  Task<> run_periodic_refreshes();
  Task<> run_query(std::shared_ptr<Query> query);
  Task<> ask_node(std::string name, std::shared_ptr<Query> query);

  Transport& transport_;
  Revocations revocations_;
  std::shared_ptr<Query> last_query_ = std::make_shared<Query>();
  Instant confirmed_time_ = Instant::min();  // The start of the latest query that has got its answers.
  TaskScope calls_;
};

}  // namespace fhv
