#pragma once

// A request of the transmission phase, and its metrics.

#include <atomic>

#include "base/bytes.h"
#include "base/error.h"
#include "gateway/nbd/wire.h"
#include "io/poll_policy.h"
#include "io/scheduler.h"

namespace fhv::nbd {

struct Request {
  std::uint16_t flags = 0;
  CommandType type = CommandType::read;
  std::uint64_t cookie = 0;
  std::uint64_t offset = 0;
  std::uint32_t length = 0;
  Bytes payload;
};

struct CommandTraits {
  std::string_view name;
  bool is_supported = true;
  bool is_modification = false;
  bool has_data = false;  // The request or the reply carries `length` bytes.
  std::uint16_t valid_flags = kFua;
};

const CommandTraits& get_command_traits(CommandType type);
// `header` has kRequestHeaderSize bytes. Fails if the stream cannot continue: for a wrong magic or too long a payload.
Result<Request> parse_request_header(std::string_view header);

void count_request(const Request& request);
void count_failure(const Error& error);
void record_duration(CommandType type, Duration duration);

// Counts a request in progress. The count covers all threads, since their connections share the nodes and disks.
class RequestCounter {
 public:
  // `own_count` is the number in progress on the request's connection, which includes the request.
  explicit RequestCounter(std::size_t own_count) {
    if (++count_ >= own_count + kDeepQueueCount && own_count >= kDeepQueueCount) {
      Scheduler::get_current().record_deep_queue();
    }
  }
  RequestCounter(const RequestCounter&) = delete;
  ~RequestCounter() { --count_; }

 private:
  static inline std::atomic<std::size_t> count_ = 0;
};

}  // namespace fhv::nbd
