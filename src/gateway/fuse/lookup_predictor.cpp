#include "gateway/fuse/lookup_predictor.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace fhv::file {
namespace {

constexpr pid_t kAnyThread = -1;

std::uint64_t make_last_name_key(pid_t thread, InodeNumber directory) {
  return XXH3_64bits_withSeed(&thread, sizeof thread, ~directory);
}

std::uint64_t make_successor_key(InodeNumber directory, std::string_view name) {
  return XXH3_64bits_withSeed(name.data(), name.size(), directory);
}

}  // namespace

std::vector<std::string> LookupPredictor::predict_names(pid_t thread, InodeNumber directory) const {
  const std::string* last_name = find_last_name(thread, directory);
  if (last_name == nullptr) return {};
  std::vector<std::string> names;
  if (*last_name != "..") names.push_back(*last_name);
  if (const std::string* successor = find_name(make_successor_key(directory, *last_name))) names.push_back(*successor);
  return names;
}

void LookupPredictor::record_lookup(pid_t thread, const EntryName& entry) {
  if (const std::string* last_name = find_last_name(thread, entry.directory); last_name && *last_name != entry.name) {
    store_name(make_successor_key(entry.directory, *last_name), entry.name);
  }
  store_name(make_last_name_key(thread, entry.directory), entry.name);
  store_name(make_last_name_key(kAnyThread, entry.directory), entry.name);
}

void LookupPredictor::record_listing(pid_t thread, const ListDirectory::Reply& page) {
  const InodeNumber directory = page.directory.inode;
  for (std::size_t index = 1; index < page.entries.size(); ++index) {
    const std::string& name = page.entries[index - 1].name;
    if (name == "..") store_name(make_last_name_key(thread, directory), name);  // The first entry follows it.
    store_name(make_successor_key(directory, name), page.entries[index].name);
  }
}

const std::string* LookupPredictor::find_name(std::uint64_t key) const {
  const Slot& slot = slots_[key % kSlotCount];
  return slot.key == key ? &slot.name : nullptr;
}

const std::string* LookupPredictor::find_last_name(pid_t thread, InodeNumber directory) const {
  const std::string* name = find_name(make_last_name_key(thread, directory));
  return name != nullptr ? name : find_name(make_last_name_key(kAnyThread, directory));
}

void LookupPredictor::store_name(std::uint64_t key, const std::string& name) {
  if (name.size() <= kMaxNameLength) slots_[key % kSlotCount] = {key, name};
}

}  // namespace fhv::file
