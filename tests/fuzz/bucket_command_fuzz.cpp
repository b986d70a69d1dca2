// Runs a sequence of arbitrary commands, and then checks that deleting every object returns all space and quota.
//
// A step is a control byte, a length byte and that many bytes: the fields of the operation that the control byte
// selects. The length headers are added here, because mutations of the input would seldom keep them consistent.

#include "support/manual_scheduler.h"
#include "support/memory_bucket.h"

namespace fhv::bucket {
namespace {

constexpr std::uint64_t kMaxStateBytes = 128;  // With an allowance and a tenant's quota of ten bytes per number.

std::string wrap_fields(std::string_view fields) {
  const auto length = static_cast<std::uint32_t>(fields.size());
  return std::string(reinterpret_cast<const char*>(&length), sizeof length).append(fields);
}

void run_step(ManualScheduler& scheduler, MemoryBucket& bucket, std::uint8_t control, std::string_view fields) {
  constexpr std::size_t kDataSizes[] = {0, 1, 100, kMaxInlineSize + 1};
  const std::string prefix{'\0', static_cast<char>(control & 0x1f)};
  const Bytes command =
      Bytes::copy_from((control & 0x1f) == 0x1f ? std::string(fields) : wrap_fields(prefix + wrap_fields(fields)));
  const Result<Command> decoded = decode<Command>(command);
  const bool is_mutation =
      decoded && std::visit([](const auto& operation) { return operation.kIsMutation; }, decoded->operation);
  std::ignore =
      scheduler.run_task(bucket.execute({command, Bytes::allocate_zeroed(kDataSizes[control >> 5 & 3]), is_mutation}));
  if ((control & 0x80) != 0) scheduler.advance_time(31s);
}

void check_reclamation(ManualScheduler& scheduler, MemoryBucket& bucket) {
  const auto execute = [&](auto operation) { return scheduler.run_task(execute_operation(bucket, operation)).value(); };
  for (const ListEntry& entry : execute(ListEntries{}).reply.entries) execute(DeleteObjects{{entry.name}});
  // The second period of a reader's lease starts only when a mutation finds the first one expired.
  for (const std::uint64_t duration_ms : {kReaderLeaseMs, kUploadIdleMs - kReaderLeaseMs}) {
    scheduler.advance_time(std::chrono::milliseconds(duration_ms));
    while (execute(ReclaimSpace{}).reclaim_delay_ms == 0) {
    }
  }
  const auto state = execute(GetBucket{});
  if (state.outcome == Outcome::bucket_closed) return;
  FHV_CHECK(state.reply.object_count == 0 && state.reply.used_bytes == 0 && !state.reclaim_delay_ms);
  const bool has_records = !execute(ListKeys{}).reply.keys.empty() || !execute(ListAllowances{}).reply.volumes.empty();
  FHV_CHECK(bucket.get_allocated_bytes() <= kMaxStateBytes || has_records);
}

}  // namespace
}  // namespace fhv::bucket

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  fhv::ManualScheduler scheduler;
  fhv::MemoryBucket bucket(fhv::kGiB);
  std::string_view input(reinterpret_cast<const char*>(data), size);
  for (int step = 0; step < 100 && input.size() >= 2; ++step) {
    const std::string_view fields = input.substr(2, static_cast<std::uint8_t>(input[1]));
    fhv::bucket::run_step(scheduler, bucket, input[0], fields);
    input.remove_prefix(2 + fields.size());
  }
  fhv::bucket::check_reclamation(scheduler, bucket);
  return 0;
}
