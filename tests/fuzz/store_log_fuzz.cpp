// Seals the input into valid frames, then parses it as a log and replays it, as recovery does.

#include <unistd.h>

#include "store/change_scan.h"
#include "store/log_reader.h"
#include "store/recovery.h"

namespace fhv::store {
namespace {

// An empty index that no input changes, since nothing is committed.
const Database& get_database() {
  static const std::unique_ptr<Database> database = [] {
    const auto path = std::filesystem::temp_directory_path() / fmt::format("fhv-store-fuzz-{}", ::getpid());
    auto opened = Database::open(path, /*should_create=*/true).value();
    std::filesystem::remove_all(path);
    return opened;
  }();
  return *database;
}

Bytes seal_frames(const Layout& layout, std::string_view payload) {
  const std::uint64_t frame_count = round_up(payload.size(), kFramePayloadSize) / kFramePayloadSize;
  Bytes frames = Bytes::allocate_zeroed(frame_count * kFrameSize);
  for (FrameIndex index = 0; index < frame_count; ++index) {
    char* frame = frames.mutable_data() + index * kFrameSize;
    payload.copy(frame, kFramePayloadSize, index * kFramePayloadSize);
    layout.seal_frame(frame, index, 0);
  }
  return frames;
}

void replay_input(std::string_view input) {
  const Layout layout;
  const Bytes frames = seal_frames(layout, input);
  LogReader reader(
      layout, [&](FrameIndex first) { return frames.slice(std::min(first * kFrameSize, frames.size())); }, 0);
  ContentIndex index(get_database(), layout);
  Catalog catalog(index);
  for (auto entry = reader.read_record(); entry && *entry; entry = reader.read_record()) {
    if (!catalog.execute_record(std::move((*entry)->record), (*entry)->data_position)) return;
  }
  std::ignore = reader.is_damaged(input.size());
  for (const auto& [volume, copy] : catalog.get_copies()) {
    std::ignore = catalog.remove_tombstones(volume);
    std::ignore = plan_changes(index, copy.content, {}, kMiB);
  }
  catalog.save(reader.get_position(), kFirstBulkSegment);
}

}  // namespace
}  // namespace fhv::store

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  fhv::store::replay_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
