#pragma once

#include <functional>
#include <string>
#include <string_view>

namespace fhv {

// A hook for fault tests, null unless $FHV_BREAKPOINT_DIRECTORY is set. After each step, the process removes the file
// <process_name>.<step> from that directory and, if the file existed, stops itself with SIGSTOP.
std::function<void(std::string_view)> create_step_observer(const std::string& process_name);

}  // namespace fhv
