// Seals the input into valid frames, then parses it as a log and replays it, as recovery does.

#include <unistd.h>

#include <fstream>

#include "io/event_loop.h"
#include "store/change_scan.h"
#include "store/log_reader.h"
#include "store/recovery.h"

namespace fhv::store {
namespace {

// A data directory with an empty index that no input changes, since nothing is committed. It is removed at exit.
struct ScratchStore {
  EventLoop loop;  // Formatting draws the salt from the current scheduler.
  std::filesystem::path path = std::filesystem::temp_directory_path() / fmt::format("fhv-store-fuzz-{}", ::getpid());
  Directory directory = Directory::open({.directory = path}, [](const std::filesystem::path& index_path) -> Status {
                          std::filesystem::create_directories(index_path);
                          return {};
                        }).value();
  std::unique_ptr<Database> database = Database::open(path / "empty-index", /*should_create=*/true).value();

  ~ScratchStore() { std::filesystem::remove_all(path); }
};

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
  static const ScratchStore store;
  const Layout& layout = store.directory.get_layout();
  const Bytes frames = seal_frames(layout, input);
  std::ofstream(store.directory.get_segment_path(0), std::ios::binary) << frames.view();
  LogReader reader(store.directory, 0, layout.get_segment_start(1));
  ContentIndex index(*store.database, layout);
  Catalog catalog(index);
  for (auto entry = reader.read_record(); entry && *entry; entry = reader.read_record()) {
    if (!catalog.execute_record(std::move((*entry)->record), (*entry)->data_position)) return;
  }
  for (const auto& [volume, copy] : catalog.get_copies()) {
    std::ignore = catalog.remove_tombstones(volume);
    std::ignore = catalog.merge_deleted_layer(volume);
    std::ignore = plan_changes(index, copy.content, copy.layers, {}, kMiB);
  }
  catalog.save(reader.get_position(), kFirstBulkSegment);
}

}  // namespace
}  // namespace fhv::store

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  fhv::store::replay_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
