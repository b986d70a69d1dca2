#include "io/disk_probe.h"

#include <fcntl.h>

#include <array>

#include "io/event_loop.h"

namespace fhv {
namespace {

constexpr Duration kProbeInterval = 5s;

// `file` stays open, so that only the first write allocates a block.
void write_probe_block(const std::filesystem::path& directory, UniqueDescriptor& file) {
  static constexpr std::array<char, 4096> kBlock{};
  if (!file) file = UniqueDescriptor(::open(directory.c_str(), O_TMPFILE | O_WRONLY | O_DSYNC | O_CLOEXEC, 0600));
  if (file) std::ignore = ::pwrite(file.get(), kBlock.data(), kBlock.size(), 0);
}

}  // namespace

DiskProbe::DiskProbe(const std::filesystem::path& directory) { scope_.spawn(run_writes(directory)); }

Task<> DiskProbe::run_writes(std::filesystem::path directory) {
  const auto file = std::make_shared<UniqueDescriptor>();
  while (true) {
    co_await sleep_for(draw_jitter(kProbeInterval));
    write_start_ = get_time();
    co_await EventLoop::get_current().run_blocking([directory, file] { write_probe_block(directory, *file); });
    write_start_.reset();
  }
}

}  // namespace fhv
