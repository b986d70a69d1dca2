#pragma once

#include <map>
#include <memory>
#include <set>

#include "protocol/entry_messages.h"
#include "rpc/transport.h"

namespace fhv {

// Sends administrative entries to the holders of their group, and to further nodes in place of those that fail or are
// slow. `transport` must outlive it.
class EntryWriter {
 public:
  static constexpr std::size_t kCopyCount = 3;

  // It sends nothing to the node `own_name`.
  explicit EntryWriter(Transport& transport, std::string own_name = {})
      : transport_(transport), own_name_(std::move(own_name)) {}

  // Yields the superseding entries once kCopyCount nodes have stored `request`, or fewer if the others take long or
  // have failed recently. Fails if none has, with `unsupported` if there is no other node.
  template <typename Request>
  Task<Result<std::vector<AdminEntry>>> send_request(EntryGroup group, const Request& request) {
    return send_body(group, Request::kMethod, encode_chain(request));
  }

 private:
  struct Write;

  Task<Result<std::vector<AdminEntry>>> send_body(EntryGroup group, Method method, ByteChain body);
  Task<> call_holder(std::string name, std::shared_ptr<Write> shared_write);
  std::vector<std::string> list_candidates(EntryGroup group, bool includes_all);

  Transport& transport_;
  const std::string own_name_;
  // Both are cleared at expiry_time_. Ranking a fleet of thousands takes milliseconds.
  std::map<EntryGroup, std::vector<std::string>> candidates_;
  std::set<std::string> failed_names_;  // The last call to these has not succeeded in time.
  Instant expiry_time_ = Instant::min();
  // The calls to failed_names_. They outlast their write, so that a node which has returned gets the entries.
  TaskScope unawaited_calls_;
};

}  // namespace fhv
