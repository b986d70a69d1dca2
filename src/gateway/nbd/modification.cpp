#include "gateway/nbd/modification.h"

#include "base/try.h"

namespace fhv::nbd {
namespace {

constexpr std::uint64_t kComparisonSize = 4 * kMiB;

Task<Status> start_modification(block::DiskClient& disk, Modification modification) {
  auto& [offset, length, data, id, repetition, precedents] = modification;
  if (!data) return disk.zero_range(offset, length, id, std::move(precedents));
  return disk.write_range(offset, std::move(*data), id, std::move(precedents));
}

// Fails with `exists` unless the range has the content of `modification`.
Task<Status> compare_content(block::DiskClient& disk, const Modification& modification) {
  for (std::uint64_t position = 0; position < modification.length; position += kComparisonSize) {
    const std::uint64_t length = std::min(kComparisonSize, modification.length - position);
    FHV_TRY_VALUE(co_return, content, co_await disk.read_range(modification.offset + position, length));
    if (modification.data ? content.view() == modification.data->view().substr(position, length)
                          : content.view().find_first_not_of('\0') == std::string_view::npos)
      continue;
    co_return make_error(ErrorCode::exists,
                         "the write of {} bytes at offset {} may repeat one that has been overwritten since",
                         modification.length, modification.offset);
  }
  co_return Status();
}

bool is_overwritten(const Status& status) { return !status && status.error().code == ErrorCode::exists; }

Task<Status> execute_possible_resend(block::DiskClient& disk, Modification modification) {
  if (modification.repetition != Repetition::without_id) {
    bool is_repeat = false;
    if (modification.id) modification.id->is_repeat = &is_repeat;
    const Status status = co_await start_modification(disk, modification);
    if (is_overwritten(status)) co_return co_await compare_content(disk, modification);
    if (!status || !is_repeat || modification.repetition == Repetition::none) co_return status;
  }
  const Status comparison = co_await compare_content(disk, modification);
  if (!is_overwritten(comparison) || !modification.precedents) co_return comparison;
  modification.id.reset();
  co_return co_await start_modification(disk, std::move(modification));
}

}  // namespace

Task<Status> execute_modification(block::DiskClient& disk, Modification modification) {
  if (modification.repetition == Repetition::none && !modification.precedents)
    return start_modification(disk, std::move(modification));
  return execute_possible_resend(disk, std::move(modification));
}

}  // namespace fhv::nbd
