#include "simulation/backed_up_tree.h"

#include <sys/stat.h>

#include "client/file_client.h"
#include "simulation/cell_access.h"

namespace fhv::simulation {
namespace {

constexpr std::uint64_t kNameCount = 8;
constexpr std::uint64_t kMaxOffset = 12 * kKiB;

}  // namespace

VolumeProperties BackedUpTree::get_properties() const {
  return {.name = "modelled-tree", .kind = VolumeKind::file, .shard_size = 4 * kShardSizeUnit};
}

Task<> BackedUpTree::change_content(std::shared_ptr<VolumeClient> root) {
  const auto draw_entry = [this] {
    return file::EntryName{file::kRootInode, fmt::format("file{}", random_.draw_below(kNameCount))};
  };
  const file::FileClient tree(std::move(root));
  const file::Create creation{.entry = draw_entry(), .mode = S_IFREG, .existing_file_access = 0};
  const auto created = co_await tree.execute({}, creation);
  if (!created) co_return;
  const file::InodeNumber inode = created->attributes.inode;
  // A small file is stored in a record.
  const std::uint64_t offset = random_.draw_chance(0.5) ? 0 : random_.draw_below(kMaxOffset);
  const std::uint64_t length = 1 + random_.draw_below(random_.draw_chance(0.4) ? 100 : 2 * kShardSizeUnit);
  const std::uint64_t choice = random_.draw_below(100);
  if (choice < 55) {
    const Bytes data = encode_cell(++last_value_, 0, 2 * kShardSizeUnit).slice(0, length);
    std::ignore = co_await tree.execute({}, file::Write{inode, offset}, data);
  } else if (choice < 65) {
    std::ignore = co_await tree.execute({}, file::Allocate{inode, offset, length, /*punches_hole=*/true});
  } else if (choice < 73) {
    std::ignore = co_await tree.execute({}, file::SetAttributes{inode, {.size = offset}});
  } else if (choice < 80) {
    const file::Link link{inode, draw_entry()};
    std::ignore = co_await tree.execute({}, link);
  } else if (choice < 88) {
    const file::Rename rename{creation.entry, draw_entry()};
    std::ignore = co_await tree.execute({}, rename);
  } else {
    const file::Remove removal{creation.entry};
    std::ignore = co_await tree.execute({}, removal);
  }
}

}  // namespace fhv::simulation
