#pragma once

#include "ownership/configuration.h"
#include "protocol/methods.h"

namespace fhv {

// Makes the receiver remember `sender`, and returns the nodes with one of `names` that it remembers.
struct ExchangeIdentitiesRequest {
  static constexpr Method kMethod = Method::exchange_identities;
  struct Reply {
    Member node;
    std::vector<Member> known_peers;
  };
  std::optional<Member> sender;
  std::vector<std::string> names;
};

}  // namespace fhv
