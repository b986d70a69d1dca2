#include "gateway/fuse/kernel_names.h"

#include <algorithm>
#include <utility>

namespace fhv::file {
namespace {

constexpr std::size_t kLookupsPerThread = 2;  // The source and the target of a rename.
constexpr std::size_t kLookupsOfUnknownThreads = 256;

}  // namespace

void KernelNames::record_step(pid_t thread, Step step) {
  if (threads_.size() == kMaxThreadCount && !threads_.contains(thread)) {
    // The kernel reports no thread's exit.
    std::erase_if(threads_,
                  [this](const auto& pair) { return step_count_ - pair.second.step_number > kMaxThreadCount / 2; });
  }
  Thread& state = threads_[thread];
  state.step_number = ++step_count_;
  if (step.entry) {
    take_lookup(thread, *step.entry);
    if (state.lookups.size() == (thread != 0 ? kLookupsPerThread : kLookupsOfUnknownThreads)) {
      state.lookups.erase(state.lookups.begin());
    }
    state.lookups.push_back(step);
  }
  state.previous_step = std::move(step);
}

KernelNames::Step KernelNames::take_previous_step(pid_t thread) {
  const auto state = threads_.find(thread);
  return state != threads_.end() ? std::exchange(state->second.previous_step, {}) : Step{};
}

InodeNumber KernelNames::take_lookup(pid_t thread, const EntryName& entry) {
  const auto state = threads_.find(thread);
  if (state == threads_.end()) return 0;
  std::vector<Step>& lookups = state->second.lookups;
  const auto lookup = std::ranges::find_if(lookups, [&](const Step& step) { return step.entry == entry; });
  if (lookup == lookups.end()) return 0;
  const InodeNumber inode = lookup->inode;
  lookups.erase(lookup);
  return inode;
}

}  // namespace fhv::file
