#include "cli/deletion.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "cli/output.h"
#include "io/partial_effect.h"
#include "orchestrator/json.h"

namespace fhv {

Task<Status> delete_in_order(const Arguments& arguments, std::vector<std::string> names,
                             std::function<Task<Status>(std::size_t)> delete_item) {
  Status status;
  std::vector<std::string> deleted_names;
  for (const std::string& name : names) {
    status = co_await delete_item(deleted_names.size());
    if (!status) break;
    deleted_names.push_back(name);
    if (!arguments.is_json) print_line("Deleted " + name);
  }
  if (deleted_names.empty()) co_return status;
  if (!status)
    status = make_partial_failure(status.error(), fmt::format("deleted only {}", fmt::join(deleted_names, ", ")));
  Json document = status ? Json::object() : format_error(status.error());
  document["deleted"] = deleted_names;
  if (arguments.is_json) print_json(document);
  co_return status;
}

}  // namespace fhv
