#pragma once

#include <functional>

#include "cli/command.h"

namespace fhv {

// Calls `delete_item` with each index of `names` until one fails, and prints the deleted names. A failure after the
// first deletion is `unknown`, and its JSON document lists them too.
Task<Status> delete_in_order(const Arguments& arguments, std::vector<std::string> names,
                             std::function<Task<Status>(std::size_t)> delete_item);

}  // namespace fhv
