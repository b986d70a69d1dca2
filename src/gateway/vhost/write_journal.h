#pragma once

// How far each modification of a queue has come, in a file that outlasts the gateway. The next gateway executes the
// unfinished requests again, and continues with the recorded part under its recorded id (R10).

#include <deque>

#include "client/block_client.h"

namespace fhv::vhost {

class WriteJournal {
 public:
  struct Part {
    std::uint32_t offset = 0;  // In the request. The bytes before it have been written.
    std::uint32_t length = 0;  // 0 if no part has started there.
  };

  // Records nothing.
  WriteJournal() = default;
  // Keeps only the records of `unfinished_heads`.
  static Result<WriteJournal> open_journal(std::string path, std::uint32_t queue_size,
                                           const std::deque<std::uint16_t>& unfinished_heads);
  void remove_file() const;

  Part get_part(std::uint16_t head) const;
  // Returns the id of `part`, which is new unless `part` is that of get_part. Fails if the volume may have dropped the
  // result for that id.
  Result<std::optional<block::ModificationId>> start_part(std::uint16_t head, Part part);
  // Must follow the completion of each request, before the next one is taken.
  void end_request(std::uint16_t head);

 private:
  struct Header;
  struct Record;

  Record& get_record(std::uint16_t head) const;

  std::string path_;
  std::shared_ptr<Header> header_;  // The records follow it.
};

}  // namespace fhv::vhost
