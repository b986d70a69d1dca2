#pragma once

#include "client/caller_connection.h"

namespace fhv {

// A gateway's client connection that a test closes.
class ManualConnection final : public CallerConnection {
 public:
  explicit ManualConnection(bool is_pipelined) { reuses_bases = is_pipelined; }
  bool is_open() const override { return !is_closed && !has_unread_input; }
  Task<bool> confirm_open() override { co_return !is_closed; }

  bool is_closed = false;
  bool has_unread_input = false;
};

}  // namespace fhv
