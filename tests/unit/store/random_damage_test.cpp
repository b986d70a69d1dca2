// The log, recovery and garbage collection under flipped bits, bad sectors, transient read errors, short writes, full
// disks and crashes. No read may return a wrong byte, and only the extent bytes in a damaged block may be unreadable.
// The reference stands for the other copy, and repairs those.

#include <algorithm>
#include <ranges>

#include "base/codec.h"
#include "crash_fixture.h"
#include "store/frame.h"

namespace fhv {
namespace {

constexpr std::uint64_t kBlockSize = CrashFileSystem::kBlockSize;
// Unreadable bytes are located to this precision, so the payload of a damaged block is recorded with this margin.
constexpr std::uint64_t kPieceSize = 64;
constexpr const char* kDamagedPayloadName = "damaged_payload";

class DamageWorker : public CrashWorker {
 protected:
  // A write_extent without data is unreadable.
  using Content = std::vector<Change>;

  static bool is_unreadable(const Change& change) {
    return change.operation.type == Operation::Type::write_extent && change.operation.data.empty();
  }
  static ExtentRange get_range(const Change& change) {
    return {change.operation.object, change.operation.offset, change.operation.length};
  }

  // Reads each unreadable extent of `content` in pieces of `piece_size`, all at once.
  Content read_pieces(VolumeId volume, const Content& content, std::uint64_t piece_size) {
    Content pieces;
    std::vector<Future<Result<Bytes>>> reads;
    for (const Change& change : content) {
      if (!is_unreadable(change)) pieces.push_back(change);
      for (std::uint64_t offset = 0; is_unreadable(change) && offset < change.operation.length; offset += piece_size) {
        Operation& piece = pieces.emplace_back(change).operation;
        piece.offset += offset;
        piece.length = std::min(piece_size, piece.length - offset);
        reads.push_back(store_->read_extent(volume, get_range(pieces.back())));
      }
    }
    for (auto read = reads.begin(); Change & piece : pieces) {
      if (!is_unreadable(piece)) continue;
      const Result<Bytes> data = wait_for_result(*read++);
      if (data) piece.operation = make_write(piece.operation.offset, *data, piece.operation.object);
      if (!data && data.error().code != ErrorCode::corrupt) throw std::runtime_error(data.error().message);
    }
    return pieces;
  }

  Content read_content(VolumeId volume) {
    Content content;
    for (ChangeRange range; range.start < range.end;) {
      const ChangeBatch batch = store_->list_changes(volume, range, kMiB).value();
      content.insert(content.end(), batch.changes.begin(), batch.changes.end());
      range.start = batch.next;
    }
    for (Change& change : content) {
      if (change.operation.type == Operation::Type::lose_extent) change.operation.type = Operation::Type::write_extent;
    }
    for (const std::uint64_t piece_size : {kMiB, kBlockSize, kPieceSize}) {
      content = read_pieces(volume, content, piece_size);
    }
    return content;
  }

  Change read_reference(VolumeId volume, const Change& unreadable) {
    const ExtentRange range = get_range(unreadable);
    const Bytes data = wait_for_result(reference_->read_extent(volume, range)).value();
    return {unreadable.sequence, make_write(range.offset, data, range.object)};
  }

  bool has_damaged_data(const Mutation& mutation) const {
    std::string data;
    for (const Operation& operation : mutation.operations) {
      if (operation.type == Operation::Type::write_extent) data += operation.data.view();
    }
    const std::size_t size = std::min(data.size(), kPieceSize);
    for (std::size_t offset = 0; size > 0 && offset < data.size() + store::kFrameSize; offset += store::kFrameSize) {
      if (damaged_payload_.contains(data.substr(std::min(offset, data.size() - size), size))) return true;
    }
    return false;
  }

  // A tail may end before a mutation whose data is damaged.
  bool is_tail_equal(VolumeId volume) {
    const auto &actual = store_->get_copy(volume).tail, &expected = reference_->get_copy(volume).tail;
    const auto encode_mutation = [](const Mutation& mutation) { return encode(mutation); };
    const auto [next, next_expected] = std::ranges::mismatch(actual, expected, {}, encode_mutation, encode_mutation);
    return next == actual.end() && (next_expected == expected.end() || has_damaged_data(*next_expected));
  }

  bool is_content_equal(VolumeId volume) {
    Content content = contents_[volume];
    for (Change& change : content) {
      if (!is_unreadable(change)) continue;
      change = read_reference(volume, change);
      if (!damaged_payload_.contains(change.operation.data.view())) return false;
    }
    return normalize_changes(content, store_->get_copy(volume).tombstone_horizon) ==
           collect_changes(*reference_, volume, {}, kMiB);
  }

  std::function<bool()> create_comparison() override {
    for (VolumeId volume{1}; volume.value <= kVolumeCount; ++volume.value) contents_[volume] = read_content(volume);
    std::ifstream file(options_.directory.parent_path().parent_path() / kDamagedPayloadName, std::ios::binary);
    damaged_payload_.assign(std::istreambuf_iterator<char>(file), {});
    return [this, positions = hash_positions(*store_, /*includes_tails=*/false)] {
      const auto volumes = std::views::keys(contents_);
      return hash_positions(*reference_, /*includes_tails=*/false) == positions &&
             std::ranges::all_of(volumes, [this](VolumeId volume) { return is_tail_equal(volume); }) &&
             std::ranges::all_of(volumes, [this](VolumeId volume) { return is_content_equal(volume); });
    };
  }

  void finish_comparison() override {
    for (const auto& [volume, content] : contents_) {
      std::vector<Change> repairs;
      for (const Change& change : content) {
        if (is_unreadable(change)) repairs.push_back(read_reference(volume, change));
      }
      if (!repairs.empty()) fmt::print(stderr, "repairing {} pieces of volume {}\n", repairs.size(), volume.value);
      if (!repairs.empty()) wait_for_result(store_->merge(volume, repairs));
      const std::deque<Mutation>& tail = reference_->get_copy(volume).tail;
      for (auto index = store_->get_copy(volume).tail.size(); index < tail.size(); ++index) {
        store_->append(volume, tail[index]);
      }
    }
    sync_store();
    if (hash_positions(*store_) != hash_positions(*reference_)) throw std::runtime_error("the repair is incomplete");
  }

  std::map<VolumeId, Content> contents_;
  std::string damaged_payload_;
};

TEST_F(DamageWorker, DISABLED_ModifiesDamagedStore) { modify_store(); }

class RandomDamageTest : public RandomCrashTest {
 protected:
  static constexpr std::string_view kWorkerName = "ModifiesDamagedStore";
  enum class FileKind : std::uint8_t { log, bulk, index };

  static FileKind get_file_kind(std::string_view name) {
    if (name.size() != 9 || name.contains('.')) return FileKind::index;
    return name.starts_with('0') ? FileKind::log : FileKind::bulk;
  }

  // An index file, like the format file, takes one damaged block. A log record needs its duplicate, which the last
  // writes lack, and which a second damaged block could hit. A segment's outer blocks have no margin in that file.
  bool may_damage(const CrashInode& inode, std::uint64_t block) const {
    const std::string_view data = std::string_view(inode.data).substr(std::min(block * kBlockSize, inode.data.size()));
    if (data.substr(0, kBlockSize).find_first_not_of('\0') == std::string::npos) return false;
    if (get_file_kind(inode.name) == FileKind::index) return inode.dirty_sectors.empty();
    return inode.block_writes.at(block) < history_.protected_write_count && block > 0 && data.size() > kBlockSize;
  }

  void damage_random_block(FileKind kind) {
    if (kind == FileKind::log && !std::exchange(may_damage_log_, false)) return;
    std::multimap<std::uint64_t, std::pair<std::uint64_t, std::uint64_t>, std::greater<>> candidates;
    for (const auto& [number, inode] : file_system_.get_inodes()) {
      if (get_file_kind(inode.name) != kind || damaged_index_files_.contains(inode.name)) continue;
      for (const auto& [block, write] : inode.block_writes) {
        if (may_damage(inode, block)) candidates.emplace(write, std::pair(number, block));
      }
    }
    if (candidates.empty()) return;
    // The recent blocks are the ones that a start replays.
    const std::uint64_t rank = random_() % std::min<std::uint64_t>(candidates.size(), 4 << random_() % 8);
    const auto [number, block] = std::next(candidates.begin(), static_cast<std::ptrdiff_t>(rank))->second;
    CrashInode& inode = file_system_.get_inodes().at(number);
    if (kind == FileKind::index) damaged_index_files_.insert(inode.name);
    if (kind != FileKind::index) record_payload(inode, block);
    damage_block(inode, block);
  }

  void record_payload(const CrashInode& inode, std::uint64_t block) {
    std::string payload;
    for (auto offset = block * kBlockSize - store::kFrameSize; offset <= (block + 1) * kBlockSize;
         offset += store::kFrameSize) {
      payload += inode.data.substr(offset, store::kFramePayloadSize);
    }
    std::ofstream(root_ / kDamagedPayloadName, std::ios::app | std::ios::binary)
        << payload.substr(store::kFramePayloadSize - kPieceSize, store::kBlockPayloadSize + 2 * kPieceSize);
  }

  void damage_block(CrashInode& inode, std::uint64_t block) {
    const std::uint64_t start = block * kBlockSize, size = std::min(kBlockSize, inode.data.size() - start);
    const std::uint64_t choice = random_() % 4;
    std::ofstream(root_ / "log", std::ios::app) << fmt::format("damage {} at {} of {}\n", choice, start, inode.name);
    inode.block_writes.erase(block);
    if (choice == 0) {
      inode.unreadable_blocks[block] = std::array{EIO, ENODATA, EILSEQ}[random_() % 3];
    } else if (choice == 1) {
      inode.data[start + random_() % size] ^= 1;
    } else {
      inode.data.replace(start, size, choice == 2 ? std::string(size, '\0') : make_random_bytes(size).view());
    }
    if (inode.durable_data.size() >= start + size) inode.durable_data.replace(start, size, inode.data, start, size);
  }

  int draw_read_error(std::string_view name, std::uint64_t offset) {
    if (random_() % 50 != 0 || !failed_reads_.emplace(name, offset).second) return 0;
    return std::array{EIO, ENODATA, EILSEQ, EINTR}[random_() % 4];
  }

  std::optional<Response> intercept_request(const Request& request) {
    if (history_.phase != History::Phase::opening && !std::exchange(has_opened_, true)) may_damage_log_ = true;
    if (history_.phase == History::Phase::verifying) return Response();  // A repair is not interrupted.
    if (history_.phase == History::Phase::modifying && random_() % 300 == 0) {
      damage_random_block(static_cast<FileKind>(random_() % 3));
    }
    if (request.kind != Request::Kind::write || random_() % 30 != 0) return std::nullopt;
    return std::array{Response{.is_short = history_.has_blocking_writes}, Response{EINTR}}[random_() % 2];
  }

  bool has_opened_ = false;
  bool may_damage_log_ = false;
  std::set<std::string> damaged_index_files_;
  std::set<std::pair<std::string, std::uint64_t>> failed_reads_;
};

TEST_P(RandomDamageTest, LosesOnlyTheDamagedExtentBytes) {
  file_system_.set_read_policy(
      [this](std::string_view name, std::uint64_t offset, std::uint64_t) { return draw_read_error(name, offset); });
  for (std::size_t round = 0; round < kCrashCount; ++round) {
    SCOPED_TRACE(round);
    has_opened_ = false;
    history_.has_blocking_writes = random_() % 2 == 0;
    ASSERT_NO_FATAL_FAILURE(
        run_faulty_round(kWorkerName, [this](const Request& request) { return intercept_request(request); }));
    if (history_.phase != History::Phase::opening && !has_opened_) may_damage_log_ = true;
    if (random_() % 3 != 0) file_system_.lose_power();
    for (const FileKind kind : {FileKind::log, FileKind::bulk, FileKind::index, FileKind::index}) {
      damage_random_block(kind);
    }
  }
  expect_recovery(kWorkerName);
  EXPECT_TRUE(fs::exists(root_ / kDamagedPayloadName));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomDamageTest, testing::Range(0, get_seed_count()));

}  // namespace
}  // namespace fhv
