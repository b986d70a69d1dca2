#pragma once

#include "cli/command.h"
#include "fleet/revocations.h"

namespace fhv {

void print_revocation(const Arguments& arguments, const RevocationReport& report);

}  // namespace fhv
