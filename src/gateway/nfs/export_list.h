#pragma once

#include <functional>
#include <map>

#include "client/client.h"
#include "volume/file/export_rules.h"

namespace fhv::file {

// The trees and their export rules, for `showmount -e`. Loading them scans the cluster and asks every tree, and any
// client can ask, so a list is reused for 20 times as long as it took to load.
class ExportList {
 public:
  using VolumeLister = std::function<Task<Result<std::vector<Configuration>>>()>;

  // `client` should not retry refusals, so that a detached tree delays no list.
  ExportList(Client& client, VolumeLister list_volumes) : client_(client), list_volumes_(std::move(list_volumes)) {}

  // Yields the name of each tree that admits `address`, with the rule that does. Fails only if no list was ever loaded.
  Task<Result<std::map<std::string, ExportRule>>> list_exports(std::string address);

 private:
  using RulesByName = std::map<std::string, std::vector<ExportRule>>;

  Task<Status> load_list();
  Task<Status> load_rules(std::string name, RulesByName& rules);

  Client& client_;
  const VolumeLister list_volumes_;
  std::optional<RulesByName> rules_;
  std::optional<Future<Status>> loading_;  // The latest attempt.
  Instant expiry_time_ = Instant::min();   // The maximum during an attempt.
  TaskScope scope_;
};

}  // namespace fhv::file
