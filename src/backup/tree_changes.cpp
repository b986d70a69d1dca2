#include "backup/tree_changes.h"

#include "client/file_client.h"
#include "client/snapshot_client.h"
#include "io/task_pool.h"

namespace fhv::backup {
namespace {

constexpr std::uint64_t kComparisonSize = kMiB;
constexpr std::size_t kMaxComparisonCount = 16;

Task<Status> compare_range(std::shared_ptr<VolumeClient> root, snapshot::ListTreeChanges cuts, ExtentRange range,
                           bool& is_equal) {
  for (std::uint64_t position = 0; position < range.length && is_equal; position += kComparisonSize) {
    const ExtentRange part{range.object, range.offset + position, std::min(kComparisonSize, range.length - position)};
    FHV_TRY_VALUE(co_return, earlier, co_await read_file_range(root, cuts.earlier_cut, part));
    FHV_TRY_VALUE(co_return, later, co_await read_file_range(root, cuts.later_cut, part));
    if (earlier != later) is_equal = false;
  }
  co_return Status();
}

}  // namespace

Task<Result<Bytes>> read_file_range(std::shared_ptr<VolumeClient> root, snapshot::CutNumber cut, ExtentRange range) {
  const file::FileClient tree(snapshot::make_snapshot_view(std::move(root), cut));
  const file::Caller caller;
  const file::Read command{range.object, range.offset, static_cast<std::uint32_t>(range.length),
                           file::DataAccess::opened};
  file::FileResult<file::Read::Reply> reply = co_await tree.execute(caller, command);
  if (reply && reply->data.size() == range.length) co_return std::move(reply->data);
  Error error = file::describe_failure(tree.get_name(), reply ? EIO : reply.error()).error();
  error.message = fmt::format("cannot read {} bytes at offset {} of inode {}: {}", range.length, range.offset,
                              range.object, error.message);
  co_return std::unexpected(std::move(error));
}

Task<Result<bool>> compare_tree(std::shared_ptr<VolumeClient> root, snapshot::CutNumber earlier_cut,
                                snapshot::CutNumber later_cut) {
  snapshot::ListTreeChanges command{earlier_cut, later_cut, {}, /*omits_equal_content=*/true};
  bool is_equal = true;
  while (is_equal && command.start.space != Address::Space::end) {
    FHV_TRY_VALUE(co_return, changes, co_await snapshot::execute_command(*root, command));
    std::vector<Task<Status>> comparisons;
    for (const Operation& operation : changes.operations) {
      // The records come first, so each file that is read has the same size at both cuts.
      if (operation.type != Operation::Type::write_extent) co_return false;
      comparisons.push_back(
          compare_range(root, command, {operation.object, operation.offset, operation.length}, is_equal));
    }
    FHV_TRY(co_return, co_await await_first_failure(std::move(comparisons), kMaxComparisonCount));
    command.start = std::move(changes.next);
  }
  co_return is_equal;
}

}  // namespace fhv::backup
