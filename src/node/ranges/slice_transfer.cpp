#include "node/ranges/slice_transfer.h"

#include "base/metrics.h"

namespace fhv::bucket {
namespace {

using Verdict = AttachSlice::Verdict;

// The versions of one key are one slice, of any size. After this long, its further pages leave their data in the donor.
constexpr Duration kMaxCopyDuration = 1s;

Task<Result<ClientResult<ReadSlice::Reply>>> read_page(VolumeClient& donor, ReadSlice command, bool omits_data) {
  PinSlice pin{command.version, command.cursor, omits_data};
  if (omits_data) FHV_TRY(co_return, co_await run_operation(donor, pin));
  auto page = co_await execute_operation(donor, command);
  while (!pin.includes_small_objects) {
    pin.includes_small_objects = !page && page.error().code == ErrorCode::corrupt;
    if (!pin.includes_small_objects && !(page && page->reply.needs_pinning)) break;
    FHV_TRY(co_return, co_await run_operation(donor, pin));
    page = co_await execute_operation(donor, command);
  }
  if (page && page->outcome != Outcome::ok) co_return make_outcome_error(donor, page->outcome);
  co_return page;
}

Task<Result<AttachSlice::Reply>> send_pages(VolumeClient& donor, VolumeClient& recipient, Slice slice) {
  const Instant copy_deadline = get_time() + kMaxCopyDuration;
  for (ReadSlice read{slice.version};;) {
    FHV_TRY_VALUE(co_return, page, co_await read_page(donor, read, get_time() > copy_deadline));
    const AttachSlice attach{slice, page.reply.records, page.data, read.cursor.empty(), page.reply.next_cursor.empty()};
    FHV_TRY_VALUE(co_return, reply, co_await run_operation(recipient, attach));
    if (reply.verdict != Verdict::undecided || attach.is_last) co_return reply;
    read.cursor = page.reply.next_cursor;
  }
}

}  // namespace

Task<Result<SliceResult>> transfer_slice(VolumeClient& donor, VolumeClient& recipient, RangeState state,
                                         bool sends_pages, const SliceObserver& observe_step) {
  static Metric& slice_count = get_metric(MetricType::counter, "fhv_bucket_slices_total",
                                          "Slices of keys given to another shard of their bucket.");
  const AttachSlice cancellation{
      {get_shard_index(donor.get_configuration().properties), state.version, state.outgoing}};
  observe_step("slice_detached");
  FHV_TRY_VALUE(co_return, reply,
                co_await (sends_pages ? send_pages(donor, recipient, cancellation.slice)
                                      : run_operation(recipient, cancellation)));
  if (reply.verdict == Verdict::undecided)
    co_return make_error(ErrorCode::busy, "shard {} awaits the repair of its bounds", state.recipient);
  observe_step("slice_decided");
  const bool is_accepted = reply.verdict == Verdict::accepted;
  FHV_TRY_VALUE(co_return, status, co_await run_operation(donor, FinishSlice{state.version, is_accepted}));
  if (is_accepted) ++slice_count;
  co_return SliceResult{is_accepted, std::move(status), reply.fill_percent};
}

}  // namespace fhv::bucket
