#pragma once

#include "node/handlers/handlers.h"

namespace fhv {

inline std::unexpected<Error> deny_access(const Identity& identity) {
  return make_error(ErrorCode::permission_denied, "credential '{}' does not cover this volume", identity.name);
}

inline Status check_access(const Identity& identity, const Volume& volume) {
  if (!identity.may_access(volume.get_root_name(), get_root_id(volume.get_configuration())))
    return deny_access(identity);
  return {};
}

}  // namespace fhv
