#pragma once

#include <cstdint>

namespace fhv::snapshot {

// Who may send an alternative of Command, and whether it is a mutation.
enum class Access : std::uint8_t { tenant_read, administrator_read, administrator_write };

}  // namespace fhv::snapshot
