#pragma once

namespace fhv {

// Makes a fatal signal write "fatal signal" and a backtrace to standard error before it ends the process. Resolve the
// offsets with `addr2line -Cfie fhv`.
void install_crash_report();

}  // namespace fhv
