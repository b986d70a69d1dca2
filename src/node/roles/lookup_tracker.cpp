#include "node/roles/lookup_tracker.h"

#include <algorithm>
#include <unordered_set>

#include "base/codec.h"
#include "io/scoped_amount.h"

namespace fhv {
namespace {

// Above the lookups that one mount can make during a grant.
constexpr std::size_t kMaxInodeCount = 4096;
// A killed mount leaves its record behind.
constexpr std::size_t kMaxRecordCount = 1024;

file::InodeNumber parse_found_inode(const Result<IoReply>& reply) {
  if (!reply) return 0;
  const auto response = decode<file::FileResponse<file::Lookup::Reply>>(reply->result);
  return response && response->reply ? response->reply->attributes.inode : 0;
}

}  // namespace

struct LookupTracker::Record {
  // It then omits no further update, and records nothing more.
  bool is_full() const { return found_inodes.size() + omitted_inodes.size() >= kMaxInodeCount; }

  const Generation generation;
  const file::GrantId grant;
  const Instant start_time = get_time();
  std::unordered_set<file::InodeNumber> found_inodes;
  // Those whose updates were omitted while a lookup was running. It can have read the file before the change.
  std::unordered_set<file::InodeNumber> omitted_inodes;
  std::size_t running_lookup_count = 0;
  Signal lookup_ended;
};

void LookupTracker::start_record(const Target& target, file::SessionId session,
                                 const file::AcquireLookupGrant::Reply& reply) {
  // The mount can have received an earlier copy of the reply, and have made lookups since.
  file::GrantId& last_grant = last_grants_[target.volume];
  if (reply.generation != target.generation || reply.grant <= last_grant) return;
  last_grant = reply.grant;
  records_[{target.volume, session}] = std::make_shared<Record>(target.generation, reply.grant);
  if (records_.size() > kMaxRecordCount)
    records_.erase(std::ranges::min_element(records_, {}, [](const auto& entry) { return entry.second->start_time; }));
}

void LookupTracker::drop_record(const Target& target, file::GrantHolder holder) {
  const auto entry = records_.find({target.volume, holder.session});
  if (entry != records_.end() && entry->second->grant == holder.grant) records_.erase(entry);
}

Task<Result<IoReply>> LookupTracker::serve_lookup(IoRequest request, file::SessionId session, Executor execute) {
  std::shared_ptr<Record> record = find_record(request.target, session);
  if (!record) return execute(std::move(request));
  return run_lookup(std::move(record), std::move(request), std::move(execute));
}

Task<Result<IoReply>> LookupTracker::run_lookup(std::shared_ptr<Record> record, IoRequest request, Executor execute) {
  const ScopedAmount running(record->running_lookup_count, 1, record->lookup_ended);
  for (file::InodeNumber previous_inode = 0;;) {
    Result<IoReply> reply = co_await execute(request);
    const file::InodeNumber inode = parse_found_inode(reply);
    if (inode == 0 || inode == std::exchange(previous_inode, inode)) co_return reply;
    if (!record->is_full()) record->found_inodes.insert(inode);
    if (!record->omitted_inodes.contains(inode)) co_return reply;
  }
}

bool LookupTracker::admit_update(const Target& target, file::GrantHolder holder, file::InodeNumber inode) {
  const std::shared_ptr<Record> record = find_record(target, holder.session);
  if (!record || record->grant != holder.grant || record->is_full() || record->found_inodes.contains(inode))
    return true;
  if (record->running_lookup_count > 0) record->omitted_inodes.insert(inode);
  return false;
}

std::shared_ptr<LookupTracker::Record> LookupTracker::find_record(const Target& target, file::SessionId session) const {
  const auto entry = records_.find({target.volume, session});
  return entry != records_.end() && entry->second->generation == target.generation ? entry->second : nullptr;
}

}  // namespace fhv
