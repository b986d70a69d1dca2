#include "gateway/nbd/modification.h"

#include "base/try.h"

namespace fhv::nbd {
namespace {

constexpr std::uint64_t kComparisonSize = 4 * kMiB;

Task<Status> start_modification(block::DiskClient& disk, Modification modification) {
  if (!modification.data) return disk.zero_range(modification.offset, modification.length, modification.id);
  return disk.write_range(modification.offset, std::move(*modification.data), modification.id);
}

Task<Status> execute_possible_resend(block::DiskClient& disk, Modification modification) {
  if (modification.repetition == Repetition::possible) {
    bool is_repeat = false;
    modification.id->is_repeat = &is_repeat;
    FHV_TRY(co_return, co_await start_modification(disk, modification));
    if (!is_repeat) co_return Status();
  }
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

}  // namespace

Task<Status> execute_modification(block::DiskClient& disk, Modification modification) {
  if (modification.repetition == Repetition::none) return start_modification(disk, std::move(modification));
  return execute_possible_resend(disk, std::move(modification));
}

}  // namespace fhv::nbd
