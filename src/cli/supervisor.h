#pragma once

#include <functional>
#include <string>

#include "base/error.h"

namespace fhv {

// Tells the caller of run_supervised that the service has started. Only the first call has an effect.
using StartReporter = std::function<void(const std::string&)>;
// `is_restart` is true if an earlier process has reported its start.
using Service = std::function<Status(bool is_restart, const StartReporter&)>;

// Runs `service` in a background process that outlives the caller, with its output appended to `log_path`. Returns the
// text that it reports, or the error with which it ends before that. Afterwards, a supervising process restarts it
// until it succeeds. Precondition: the caller has started no thread and no EventLoop.
Result<std::string> run_supervised(const std::string& log_path, const Service& service);

}  // namespace fhv
