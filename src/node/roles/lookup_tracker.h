#pragma once

#include <functional>
#include <map>
#include <memory>

#include "io/task.h"
#include "protocol/client_messages.h"
#include "volume/file/commands.h"

namespace fhv {

// Records the files that each holder of a lookup grant has looked up, so that it gets no update of any other file. A
// grant without a record gets every update, so a record can be dropped at any time, but never be started twice.
class LookupTracker {
 public:
  using Executor = std::function<Task<Result<IoReply>>(IoRequest)>;

  // Call it before each reply to an AcquireLookupGrant, including a repeated one.
  void start_record(const Target& target, file::SessionId session, const file::AcquireLookupGrant::Reply& reply);
  void drop_record(const Target& target, file::GrantHolder holder);

  // Runs a Lookup of `session`. Its reply shows each change of the file for which admit_update has returned false.
  Task<Result<IoReply>> serve_lookup(IoRequest request, file::SessionId session, Executor execute);
  // Returns whether `holder` must get the update for a change of `inode`, which must be committed.
  bool admit_update(const Target& target, file::GrantHolder holder, file::InodeNumber inode);

 private:
  struct Record;
  using Key = std::pair<VolumeId, file::SessionId>;

  static Task<Result<IoReply>> run_lookup(std::shared_ptr<Record> record, IoRequest request, Executor execute);
  std::shared_ptr<Record> find_record(const Target& target, file::SessionId session) const;

  std::map<Key, std::shared_ptr<Record>> records_;
  std::map<VolumeId, file::GrantId> last_grants_;
};

}  // namespace fhv
