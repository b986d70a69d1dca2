#pragma once

#include "http/server.h"
#include "io/stream.h"

namespace fhv {

// Parses the successive requests of one connection. After an error it must not be used again.
class RequestReader {
 public:
  RequestReader(BufferedReader& reader, std::uint32_t max_header_size);
  ~RequestReader();

  // Yields true at the first byte of the next request, and false at the end of the stream.
  Task<bool> wait_for_request();
  // Fails with `no_space` for an oversized header, `invalid_argument` for a malformed one, and `unsupported` for a
  // transfer coding other than chunked. Precondition: is_body_complete().
  Task<Status> read_header(HttpRequest& request);
  // As HttpExchange::read_body.
  Task<Result<Bytes>> read_body(std::size_t max_length);

  bool is_body_complete() const { return unread_body_size_ == 0; }
  // Absent within a chunked body.
  std::optional<std::uint64_t> get_unread_body_size() const { return unread_body_size_; }
  bool is_keep_alive() const;
  bool is_http_1_0() const;

 private:
  class Parser;

  // Gives the parser input until it has consumed some, and yields the size of that.
  Task<Result<std::size_t>> advance_parser(std::size_t max_size);
  Task<Result<Bytes>> read_chunks(std::size_t max_length);

  BufferedReader& reader_;
  std::uint32_t max_header_size_;
  std::unique_ptr<Parser> parser_;
  std::optional<std::uint64_t> unread_body_size_ = 0;
};

// Compares ASCII letters without regard to case.
bool is_same_token(std::string_view left, std::string_view right);
std::string_view get_reason_phrase(int status);

}  // namespace fhv
