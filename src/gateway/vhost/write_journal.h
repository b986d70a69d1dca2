#pragma once

// How far each modification of a queue has come, in a file that outlasts the gateway. The next gateway executes the
// unfinished requests again, and continues with the recorded part under its recorded id (R10).
//
// A gateway of 0.5 can have served the queue in between, without changing the file. So a record applies only to a
// request with its type and range, and with the status of write_started_status, which every completion overwrites.

#include "client/block_client.h"
#include "gateway/vhost/block_request.h"

namespace fhv::vhost {

class WriteJournal {
 public:
  struct Part {
    std::uint32_t offset = 0;  // In the request. The bytes before it have been written.
    std::uint32_t length = 0;  // 0 if no part has started there.
  };

  // Records nothing.
  WriteJournal() = default;
  // Keeps only the records of the unfinished requests of `queue`, which has just started.
  static Result<WriteJournal> open_journal(std::string path, std::uint32_t queue_size, const Virtqueue& queue);
  void remove_file() const;

  // Clears the record of `head` unless it is that of `request`. Must precede write_started_status.
  void start_request(std::uint16_t head, const BlockRequest& request, bool has_started_status);
  Part get_part(std::uint16_t head) const;
  // Returns the ids of the latest part that has started.
  std::optional<block::AttemptRange> get_attempts(std::uint16_t head) const;
  // Returns the id of `part`, which is new unless `part` is that of get_part. Fails if the volume may have dropped the
  // result for that id.
  Result<std::optional<block::ModificationId>> start_part(std::uint16_t head, Part part);
  // Must precede write_status. Until the completion is published at `used_index`, that index identifies the request.
  void start_completion(std::uint16_t head, std::uint16_t used_index);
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
