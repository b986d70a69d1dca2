#pragma once

#include <string>

#include "protocol/methods.h"

namespace fhv {

inline constexpr std::uint32_t kEchoSeriesLength = 10;

struct CountEchoesReply {
  std::uint32_t answer_count = 0;
};

// The receiver sends kEchoSeriesLength echo requests to `node_name`, which the sender suspects.
struct CountEchoesRequest {
  static constexpr Method kMethod = Method::count_echoes;
  using Reply = CountEchoesReply;
  std::string node_name;
};

// The sender has found a node of `rack` silent, so the receiver checks its own peers there.
struct CheckRackRequest {
  static constexpr Method kMethod = Method::check_rack;
  using Reply = EmptyReply;
  std::string rack;
};

}  // namespace fhv
