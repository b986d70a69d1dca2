#pragma once

// Writes log lines to standard error without waiting for its reader, which would stall an event loop.

#include <string_view>

namespace fhv {

// Writes `line` at once if standard error has room. Otherwise a thread writes it later. Beyond 1 MiB of waiting lines,
// it is dropped, and that is logged.
void send_log_line(std::string_view line);
// Waits up to a second for those lines. It also runs at the process's exit.
void flush_log_lines();

}  // namespace fhv
