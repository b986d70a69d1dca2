#pragma once

#include "cli/command.h"
#include "fleet/revocations.h"

namespace fhv {

// `file_remedy` says where to copy the local file if the nodes cannot spread the revocation.
void print_revocation(const Arguments& arguments, const RevocationReport& report, std::string_view file_remedy);

}  // namespace fhv
