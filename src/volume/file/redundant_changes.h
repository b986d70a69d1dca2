#pragma once

// A chmod or chown that alters nothing, just after another change, can be answered with a read. An extraction by root
// has one for each file. See journal/file-throughput.md.

#include "volume/file/commands.h"

namespace fhv::file {

// True if `command` would alter only the change time of `file`.
bool alters_only_change_time(const SetAttributes& command, const Attributes& file);
// True if, in addition, it is permitted, and the change time is so recent that a local file system could keep it too.
bool is_redundant(const SetAttributes& command, const GetAttributes::Reply& current);

}  // namespace fhv::file
