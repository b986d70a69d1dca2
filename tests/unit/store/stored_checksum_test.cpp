// The checksum of a write stays with its extent, and spares the source of a comparison its read.

#include "replication/index_comparison.h"
#include "replication/transfer/source.h"
#include "store/packed_changes.h"
#include "store/snapshots.h"
#include "store_fixture.h"

namespace fhv {
namespace {

constexpr VolumeId kSeed{2}, kOtherCopy{3};
constexpr std::uint64_t kWriteSize = 64 * kKiB, kWriteCount = 12;
constexpr std::uint64_t kChecksummedBytes = kWriteCount * kWriteSize;

// Answers the comparisons and pulls of kSeed from another copy, in the same store.
class SourceTransport final : public Transport {
 public:
  explicit SourceTransport(Store& store, VolumeId volume = kVolume) : store_(store), volume_(volume) {}
  Future<Result<Bytes>> start_call(const std::string&, std::uint16_t method, ByteChain body, CallOptions) override {
    if (method == std::to_underlying(Method::pull_changes))
      return start_task(scope_, serve_pull(decode<PullChangesRequest>(Bytes::concatenate(body)).value()));
    return start_task(scope_, serve_request(decode<CompareIndexRequest>(Bytes::concatenate(body)).value()));
  }
  void disconnect(const std::string&) override {}
  std::vector<NodeEntry> list_nodes() override { return {}; }

  bool is_version_04 = false;
  int call_count = 0;
  std::size_t lost_range_count = 0;

 private:
  Task<Result<Bytes>> serve_request(CompareIndexRequest request) {
    ++call_count;
    request.target.volume = volume_;
    request.accepts_stored_checksums &= !is_version_04;
    const Result<CompareIndexReply> reply = co_await serve_comparison(store_, request, [] { return Status(); });
    lost_range_count += reply.value().lost.size();
    co_return encode(*reply);
  }

  Task<Result<Bytes>> serve_pull(PullChangesRequest request) {
    request.target.volume = volume_;
    const Result<PullChangesReply> reply = co_await pulls_.serve_pull(request, [](const AddressRange&) {});
    co_return encode(reply.value());
  }

  Store& store_;
  VolumeId volume_;
  TransferSource pulls_{store_};
  TaskScope scope_;
};

class StoredChecksum : public DiskStoreTest {
 protected:
  // `garbage_size` dead bytes follow each write. Segments have 256 KiB, so many extents cross the end of one.
  explicit StoredChecksum(std::uint64_t garbage_size = 0) {
    open_store();
    for (std::uint64_t index = 0; index < kWriteCount; ++index) {
      commit({make_write(index * kWriteSize, content_.slice(index * kWriteSize, kWriteSize))});
      if (garbage_size == 0) continue;
      commit({make_write(kGiB, make_random_bytes(garbage_size))});
      commit({make_punch({0, kGiB, garbage_size})});
    }
    commit({make_write(kWriteSize + 100, make_random_bytes(10))});
    sync_store();
  }

  ChangeBatch read_changes(VolumeId volume) {
    return unpack_changes(
        loop_.run(store_->read_packed_changes(volume, {}, kMaxMutationSize, IoClass::repair)).value());
  }
  // Returns the bytes that have a checksum, and expects each to be right.
  std::uint64_t count_checksummed_bytes(VolumeId volume) {
    std::uint64_t byte_count = 0;
    for (const auto& [stamp, operation] : read_changes(volume).changes) {
      if (operation.checksum == 0) continue;
      EXPECT_EQ(operation.checksum, compute_extent_checksum(compute_payload_checksum({&operation.data, 1})));
      byte_count += operation.data.size();
    }
    return byte_count;
  }
  // `alter` gets the changes on their way.
  void copy_volume(const std::function<void(std::vector<Change>&)>& alter = {}) {
    std::vector<Change> changes = read_changes(kVolume).changes;
    if (alter) alter(changes);
    store_->skip_to(kSeed, store_->get_copy(kVolume).applied);
    wait_for_result(store_->merge(kSeed, std::move(changes)));
    store_->set_gaps(kSeed, {});
    source_.emplace(*store_);
  }
  bool compare_copies() {
    RepairSource source{store_.get(), &*source_, {kSeed}, "n1"};
    for (Address start; start.space != Address::Space::end;) {
      const std::optional<Address> next =
          loop_.run(match_index_prefix(source, {start, {.space = Address::Space::end}}));
      if (!next) return false;
      start = *next;
    }
    return true;
  }

  // Changes one byte, as a memory error before the frame's checksum does.
  void alter_byte(VolumeId volume, std::uint64_t offset) {
    for (Change& change : read_changes(volume).changes) {
      Operation& operation = change.operation;
      if (offset < operation.offset || offset - operation.offset >= operation.data.size()) continue;
      operation.data.mutable_data()[offset - operation.offset] ^= 1;
      wait_for_result(store_->merge(volume, {change}));
    }
  }
  void create_other_copy(const std::function<void(std::vector<Change>&)>& alter = {}) {
    copy_volume(alter);
    store_->rename_copy(kSeed, kOtherCopy);
  }
  // Compares and repairs kSeed as a move from kVolume does.
  void complete_move() {
    SourceTransport other(*store_, kOtherCopy);
    std::vector<RepairSource> sources{{store_.get(), &*source_, {kSeed}, "n1"}, {store_.get(), &other, {kSeed}, "n2"}};
    for (Address start; start.space != Address::Space::end;)
      start = loop_.run(compare_index_chunk(sources, start)).value();
  }

  const Bytes content_ = make_random_bytes(kWriteCount * kWriteSize);
  std::optional<SourceTransport> source_;
};

TEST_F(StoredChecksum, FollowsEveryPartOfAnExtentThroughACopyAndARestart) {
  commit({make_write(kGiB, make_random_bytes(kMiB))});
  commit({make_write(kGiB, make_random_bytes(1))});
  const std::uint64_t expected_bytes = kChecksummedBytes + kMiB;
  copy_volume();
  wait_for_result(store_->take_checkpoint());
  source_.reset();
  open_store();
  EXPECT_EQ(count_checksummed_bytes(kVolume), expected_bytes);
  EXPECT_EQ(count_checksummed_bytes(kSeed), expected_bytes);
}

TEST_F(StoredChecksum, SourceDoesNotReadAnExtentThatHasOne) {
  std::vector<Change> changes = read_changes(kVolume).changes;
  flip_bit(get_segment_directory(), content_.view().substr(5 * kWriteSize + 2000, 16));
  store_->skip_to(kSeed, store_->get_copy(kVolume).applied);
  wait_for_result(store_->merge(kSeed, std::move(changes)));
  store_->set_gaps(kSeed, {});
  source_.emplace(*store_);
  EXPECT_TRUE(compare_copies());
  EXPECT_EQ(source_->lost_range_count, 0);
  source_->is_version_04 = true;
  EXPECT_TRUE(compare_copies());
  EXPECT_EQ(source_->lost_range_count, 1);
}

// The copy has the right checksums in its index, so only its bytes show the fault.
TEST_F(StoredChecksum, ChangedByteInAnyExtentIsADifference) {
  for (std::size_t index = 0, count = read_changes(kVolume).changes.size(); index < count; ++index) {
    store_->drop(kSeed);
    copy_volume([&](std::vector<Change>& changes) { changes[index].operation.data.mutable_data()[9] ^= 1; });
    EXPECT_FALSE(compare_copies()) << index;
  }
}

TEST_F(StoredChecksum, BytesThatChangedOnTheSourceAreTakenFromTheOtherCopy) {
  create_other_copy();
  Change altered = read_changes(kVolume).changes.back();
  altered.operation.data.mutable_data()[9] ^= 1;
  wait_for_result(store_->merge(kVolume, {altered}));
  copy_volume();
  complete_move();
  const std::uint64_t offset = altered.operation.offset;
  EXPECT_TRUE(read_extent({0, offset, kWriteSize}, kSeed).value() == content_.slice(offset));
}

TEST_F(StoredChecksum, SmallWritesThatChangedOnTheSourceAreTakenFromTheOtherCopy) {
  const std::array<std::uint64_t, 3> sizes{1, 512, 4 * kKiB};
  for (const std::uint64_t size : sizes) commit({make_write(kGiB * size, content_.slice(0, size))});
  create_other_copy();
  for (const std::uint64_t size : sizes) alter_byte(kVolume, kGiB * size);
  copy_volume();
  complete_move();
  for (const std::uint64_t size : sizes)
    EXPECT_TRUE(read_extent({0, kGiB * size, size}, kSeed).value() == content_.slice(0, size)) << size;
}

TEST_F(StoredChecksum, OutlastsAReplayAndACheckpointOfTheTail) {
  const auto append_write = [&](std::uint64_t offset) {
    store_->append(kVolume, {store_->get_copy(kVolume).get_last_sequence() + 1, {make_write(offset, content_)}});
  };
  append_write(kGiB);
  wait_for_result(store_->take_checkpoint());
  append_write(2 * kGiB);
  sync_store();
  open_store();
  store_->apply(kVolume, store_->get_copy(kVolume).get_last_sequence());
  EXPECT_EQ(count_checksummed_bytes(kVolume), kChecksummedBytes + 2 * content_.size());
}

// As after an upgrade, where the source reads the extents without one.
TEST_F(StoredChecksum, ChangedByteBesideOrInAnExtentWithoutOneIsADifference) {
  Change unchecked = read_changes(kVolume).changes.at(5);
  unchecked.operation.checksum = 0;
  wait_for_result(store_->merge(kVolume, {unchecked}));
  copy_volume();
  EXPECT_TRUE(compare_copies());
  for (const std::size_t index : {4, 5, 6}) {
    store_->drop(kSeed);
    copy_volume([&](std::vector<Change>& changes) { changes[index].operation.data.mutable_data()[9] ^= 1; });
    EXPECT_FALSE(compare_copies()) << index;
  }
}

// A seed pulls from both copies, so one chunk can have right and altered extents.
TEST_F(StoredChecksum, RepairKeepsTheExtentsThatMatchTheirChecksumsFromEachCopy) {
  commit({make_write(content_.size(), make_random_bytes(kMiB))});
  const std::vector<Change> written = read_changes(kVolume).changes;
  const auto alter_extent = [&](VolumeId volume, std::size_t index) {
    Change change = read_changes(volume).changes.at(index);
    change.operation.data.mutable_data()[9] ^= 1;
    wait_for_result(store_->merge(volume, {change}));
  };
  create_other_copy();
  alter_extent(kVolume, 5);
  copy_volume();
  for (const std::size_t index : {6UZ, 9UZ, written.size() - 3, written.size() - 1}) alter_extent(kVolume, index);
  alter_extent(kOtherCopy, 7);
  complete_move();
  for (const auto& [stamp, operation] : written) {
    EXPECT_TRUE(read_extent({0, operation.offset, operation.data.size()}, kSeed).value() == operation.data)
        << operation.offset;
  }
}

TEST_F(StoredChecksum, ExtentsOfOneWriteKeepTheirChecksumsUnderASnapshot) {
  commit({make_write(kGiB, make_random_bytes(kMiB))});
  const Sequence snapshot = store_->get_copy(kVolume).applied + 1;
  commit({make_snapshot_set_operation({snapshot})});
  commit({make_write(0, make_random_bytes(1))});
  const ChangeRange range{.through = snapshot, .start = {Address::Space::extents}, .is_flattened = true};
  std::uint64_t checksummed_bytes = 0;
  for (const auto& [stamp, operation] :
       wait_for_result(store_->read_changes(kVolume, range, kMaxMutationSize)).value().changes) {
    if (operation.checksum == 0 || operation.offset < kGiB) continue;
    EXPECT_EQ(operation.checksum, compute_extent_checksum(compute_payload_checksum({&operation.data, 1})));
    checksummed_bytes += operation.data.size();
  }
  EXPECT_EQ(checksummed_bytes, kMiB);
}

TEST_F(StoredChecksum, ChecksumOfAJoinedExtentOfRelease05IsIgnored) {
  commit({make_write(kGiB, make_random_bytes(512 * kKiB))});
  copy_volume([](std::vector<Change>& changes) {
    const Bytes second_part = changes.back().operation.data;
    changes.pop_back();
    changes.back().operation.data = Bytes::concatenate(std::array{changes.back().operation.data, second_part});
  });
  EXPECT_EQ(count_checksummed_bytes(kSeed), kChecksummedBytes);
}

TEST_F(StoredChecksum, SwappedExtentsAreADifference) {
  copy_volume([](std::vector<Change>& changes) {
    std::swap(changes[6].operation.data, changes[7].operation.data);
    std::swap(changes[6].operation.checksum, changes[7].operation.checksum);
  });
  EXPECT_FALSE(compare_copies());
}

TEST_F(StoredChecksum, CopiesThatDivideTheirExtentsDifferentlyAreEqual) {
  copy_volume([](std::vector<Change>& changes) {
    Operation& first = changes.front().operation;
    const Change second{changes.front().sequence, make_write(777, first.data.slice(777))};
    first = make_write(0, first.data.slice(0, 777));
    changes.push_back(second);
  });
  EXPECT_TRUE(compare_copies());
  EXPECT_EQ(source_->call_count, 1);
}

TEST_F(StoredChecksum, LaterWritesOfTheSourceHideNoDifferenceBesideThem) {
  for (const bool is_altered : {false, true}) {
    store_->drop(kSeed);
    copy_volume([&](std::vector<Change>& changes) { changes.back().operation.data.mutable_data()[9] ^= is_altered; });
    const Sequence next = store_->get_copy(kVolume).applied + 1;
    store_->append(kVolume, {next, {make_write(content_.size() - 50, make_random_bytes(10))}});
    EXPECT_EQ(compare_copies(), !is_altered);
    store_->truncate(kVolume, next - 1);
  }
}

class PartChecksum : public StoredChecksum {
 protected:
  static constexpr std::uint64_t kAlteredOffset = 2 * kWriteSize + 20 * kKiB;

  // Overwrites 4 KiB of each write after the second on both copies, with the bytes that they have.
  void overwrite_parts() {
    std::vector<Operation> writes;
    for (std::uint64_t offset = 2 * kWriteSize + 24 * kKiB; offset < content_.size(); offset += kWriteSize)
      writes.push_back(make_write(offset, content_.slice(offset, 4 * kKiB)));
    for (const VolumeId volume : {kVolume, kOtherCopy}) commit(writes, volume);
  }
  void expect_move_with_right_content() {
    copy_volume();
    complete_move();
    const Bytes expected = content_.slice(2 * kWriteSize);
    EXPECT_TRUE(read_extent({0, 2 * kWriteSize, expected.size()}, kSeed).value() == expected);
  }
};

TEST_F(PartChecksum, AlteredRemainderIsTakenFromTheOtherCopyAfterARestart) {
  create_other_copy();
  alter_byte(kVolume, kAlteredOffset);
  overwrite_parts();
  wait_for_result(store_->take_checkpoint());
  source_.reset();
  open_store();
  expect_move_with_right_content();
}

TEST_F(PartChecksum, EachCopySuppliesTheRemaindersThatTheOtherHasAltered) {
  create_other_copy();
  alter_byte(kVolume, kAlteredOffset);
  alter_byte(kOtherCopy, kAlteredOffset + 4 * kWriteSize);
  overwrite_parts();
  expect_move_with_right_content();
}

TEST_F(PartChecksum, CopyWithoutChecksumsIsPreferredToBytesThatContradictTheirs) {
  create_other_copy([](std::vector<Change>& changes) {
    for (Change& change : changes) change.operation.checksum = 0;
  });
  alter_byte(kVolume, kAlteredOffset);
  overwrite_parts();
  expect_move_with_right_content();
}

TEST_F(PartChecksum, CollectionKeepsTheEvidenceOfAnAlteredRemainder) {
  create_other_copy();
  alter_byte(kVolume, kAlteredOffset);
  overwrite_parts();
  // Each copy keeps only the first 22 KiB of the altered write.
  std::vector<Operation> punches{make_punch({0, 0, 2 * kWriteSize})};
  for (std::uint64_t offset = 2 * kWriteSize; offset < content_.size(); offset += kWriteSize) {
    const bool is_altered = offset == 2 * kWriteSize;
    punches.push_back(
        make_punch({0, offset + (is_altered ? 22 * kKiB : 0), kWriteSize - (is_altered ? 22 * kKiB : 0)}));
  }
  for (const VolumeId volume : {kVolume, kOtherCopy}) commit(punches, volume);
  const std::int64_t relocated_bytes = get_counter("fhv_store_relocated_bytes_total");
  wait_for_result(store_->merge(kSeed, {{1, make_write(0, make_random_bytes(512 * kKiB))}}));  // Seals the segment.
  store_->drop(kSeed);
  ASSERT_TRUE(
      wait_until([&] { return get_counter("fhv_store_relocated_bytes_total") >= relocated_bytes + 44 * 1024; }));
  copy_volume();
  complete_move();
  EXPECT_TRUE(read_extent({0, 2 * kWriteSize, 22 * kKiB}, kSeed).value() == content_.slice(2 * kWriteSize, 22 * kKiB));
}

TEST_F(PartChecksum, ReadOfSparseRemaindersVerifiesABoundedAmountOfParents) {
  options_.maintenance_interval = 1h;
  options_.checkpoint_log_bytes = kGiB;
  open_store();
  constexpr std::uint64_t kParentSize = 256 * kKiB, kParentCount = 32;
  commit({make_write(0, make_random_bytes(kParentCount * kParentSize))}, kSeed);
  for (std::uint64_t index = 0; index < kParentCount; ++index)
    commit({make_punch({0, index * kParentSize + 1, kParentSize - 1})}, kSeed);
  EXPECT_EQ(count_checksummed_bytes(kSeed), 2 * kMiB / kParentSize);
}

// Garbage collection splits an extent that crosses the end of a segment.
class CollectedChecksum : public StoredChecksum {
 protected:
  CollectedChecksum() : StoredChecksum(230 * kKiB) {}
};

TEST_F(CollectedChecksum, SplitExtentsKeepChecksumsAndShowEveryChangedByte) {
  const auto is_split = [](const Change& change) {
    const Operation& extent = change.operation;
    return extent.offset >= 2 * kWriteSize && !extent.data.empty() && extent.data.size() < kWriteSize;
  };
  ASSERT_TRUE(wait_until([&] {
    return std::ranges::any_of(read_changes(kVolume).changes, is_split) &&
           get_disk_bytes(get_segment_directory()) < 2 * kMiB;
  }));
  EXPECT_EQ(count_checksummed_bytes(kVolume), kChecksummedBytes);
  copy_volume();
  EXPECT_TRUE(compare_copies());
  for (std::uint64_t offset = 9; offset < content_.size(); offset += kWriteSize / 4) {
    store_->drop(kSeed);
    copy_volume([&](std::vector<Change>& changes) {
      for (auto& [stamp, operation] : changes) {
        if (offset >= operation.offset && offset - operation.offset < operation.data.size())
          operation.data.mutable_data()[offset - operation.offset] ^= 1;
      }
    });
    EXPECT_FALSE(compare_copies()) << offset;
  }
}

}  // namespace
}  // namespace fhv
