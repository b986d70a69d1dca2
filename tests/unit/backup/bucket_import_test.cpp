#include <gtest/gtest.h>

#include <numeric>

#include "backup/stream.h"
#include "base/codec.h"
#include "base/try.h"
#include "replication/owner_transaction.h"
#include "support/manual_scheduler.h"
#include "support/memory_store.h"

namespace fhv::backup {
namespace {

using namespace bucket;
using Type = VersionChange::Type;

// A `nonce` of 0 makes a null version.
VersionChange make_change(Type type, std::uint64_t ordinal, std::uint64_t nonce, bool is_current,
                          std::string key = "key") {
  VersionChange change{type, {std::move(key), VersionId{ordinal, nonce}}};
  if (type == Type::removal) return change;
  change.version.size = 1;
  change.version.published_unix_ms = 1;
  change.version.noncurrent_unix_ms = is_current ? 0 : 1;
  if (type == Type::store) change.data = Bytes::copy_from("x");
  return change;
}

std::string get_decoding_failure(const std::vector<BucketItem>& items, bool is_increment = true) {
  StreamHeader header{.volume_name = "bucket", .snapshot = {"second", 2}, .kind = VolumeKind::bucket};
  if (is_increment) header.base = {"first", 1};
  StreamEncoder encoder;
  ByteChain output;
  EXPECT_TRUE(encoder.append_header(output, header));
  for (const BucketItem& item : items) encoder.append_item(output, item);
  encoder.append_end(output);
  Bytes input = Bytes::concatenate(output);
  StreamDecoder decoder([&](std::size_t length) -> Result<Bytes> {
    length = std::min(length, input.size());
    return std::exchange(input, input.slice(length)).slice(0, length);
  });
  EXPECT_EQ(decoder.read_header().value(), header);
  for (std::vector<BucketItem> decoded;;) {
    Result<std::optional<BucketItem>> item = decoder.read_item();
    if (!item) return item.error().message;
    if (!*item) return decoded == items ? "accepted" : "altered";
    decoded.push_back(std::move(**item));
  }
}

#define EXPECT_REFUSAL(text, ...) EXPECT_TRUE(get_decoding_failure(__VA_ARGS__).contains(text))

TEST(BucketStream, RefusesVersionsThatNoBucketCanHave) {
  const VersionChange current = make_change(Type::store, 5, 1, true), older = make_change(Type::store, 4, 0, false);
  EXPECT_EQ(get_decoding_failure({make_change(Type::removal, 6, 0, false), current, older}), "accepted");
  EXPECT_REFUSAL("out of order", {older, current});
  EXPECT_REFUSAL("out of order", {current, current});
  EXPECT_REFUSAL("out of order", {current, make_change(Type::store, 4, 1, true)});
  EXPECT_REFUSAL("out of order", {current, older, make_change(Type::store, 3, 0, false)});
  EXPECT_REFUSAL("out of order", {current, make_change(Type::store, 1, 1, true, "earlier")});
  EXPECT_REFUSAL("out of order", {make_change(Type::update, 5, 1, true)}, /*is_increment=*/false);
  EXPECT_REFUSAL("no NUL", {make_change(Type::store, 5, 1, true, std::string("a\0b", 3))});
}

TEST(BucketStream, RefusesChunksThatDoNotMatchTheParts) {
  VersionChange change = make_change(Type::store, 5, 1, true);
  change.data = {};
  change.version.size = kChunkSize + 3;
  change.part_sizes = {kChunkSize + 1, 0, 2};
  const Bytes whole = Bytes::allocate_zeroed(kChunkSize), one = whole.slice(0, 1), two = whole.slice(0, 2);
  EXPECT_EQ(get_decoding_failure({change, whole, one, two}), "accepted");
  EXPECT_REFUSAL("no chunk of 2 bytes", {change, whole, one});
  EXPECT_REFUSAL("no chunk of 1 bytes", {change, whole, two, one});
  EXPECT_REFUSAL("no version", {change, whole, one, two, one});
  change.part_sizes.back() = 3;
  EXPECT_REFUSAL("inconsistent", {change});
}

class ImportedBucket {
 public:
  Status apply_change(VersionChange change, LockAuthority authority = {}) {
    const PendingKeys no_pending_keys;
    OwnerTransaction transaction(store_, configuration_, &no_pending_keys, kTiB, &clock_);
    FHV_TRY(return, execute_import_command(transaction, ImportVersions{{std::move(change)}, authority}, {}));
    const Mutation mutation{transaction.get_sequence(), transaction.take_operations()};
    store_.append(configuration_.volume, mutation);
    store_.apply(configuration_.volume, mutation.sequence);
    return {};
  }

  // Omits what depends on the order of the mutations.
  std::vector<std::string> describe_rows() {
    std::vector<std::string> rows;
    for (const auto& [key, value] : store_.scan_keys(configuration_.volume, "a", "z", SIZE_MAX).value()) {
      if (is_object_table(get_table(key))) {
        rows.push_back(key + std::string(encode(describe_version({}, decode<ObjectRecord>(value).value())).view()));
      } else if (get_table(key) == Table::state) {
        const auto state = decode<StateRecord>(value).value();
        rows.push_back(fmt::format("{} {} {}", state.object_count, state.used_bytes, *state.movable_bytes));
      } else {
        rows.push_back(key + std::string(value.view()));
      }
    }
    return rows;
  }

 private:
  ManualScheduler scheduler_;
  Configuration configuration_{.volume = {1}, .generation = 1, .properties = {"bucket", VolumeKind::bucket}};
  MemoryStore store_;
  VolumeClock clock_;
};

void expect_any_order(const std::vector<VersionChange>& base, const std::vector<VersionChange>& changes,
                      const std::vector<VersionChange>& result) {
  const auto describe_bucket = [](const std::vector<VersionChange>& history) {
    ImportedBucket bucket;
    for (const VersionChange& change : history) EXPECT_TRUE(bucket.apply_change(change));
    return bucket.describe_rows();
  };
  std::vector<std::size_t> order(changes.size());
  std::iota(order.begin(), order.end(), 0);
  do {
    std::vector<VersionChange> history = base;
    for (const std::size_t index : order) history.push_back(changes[index]);
    EXPECT_EQ(describe_bucket(history), describe_bucket(result));
  } while (std::ranges::next_permutation(order).found);
}

TEST(BucketImport, ChangesOfOneKeyCommute) {
  const auto store = std::bind_front(make_change, Type::store), update = std::bind_front(make_change, Type::update),
             remove = std::bind_front(make_change, Type::removal);
  const std::string key = "key";
  // The current null version is replaced by one that is already noncurrent.
  expect_any_order({store(2, 0, true, key), store(1, 1, false, key)},
                   {store(4, 1, true, key), store(3, 0, false, key), remove(2, 0, false, key)},
                   {store(4, 1, true, key), store(3, 0, false, key), store(1, 1, false, key)});
  // The current version becomes noncurrent, and a noncurrent null version is replaced.
  expect_any_order(
      {store(2, 1, true, key), store(1, 0, false, key)},
      {store(4, 1, true, key), store(3, 0, false, key), update(2, 1, false, key), remove(1, 0, false, key)},
      {store(4, 1, true, key), store(3, 0, false, key), store(2, 1, false, key)});
  // The null version becomes current again.
  expect_any_order({store(3, 1, true, key), store(2, 1, false, key), store(1, 0, false, key)},
                   {remove(3, 1, false, key), remove(2, 1, false, key), update(1, 0, true, key)},
                   {store(1, 0, true, key)});
}

TEST(BucketImport, NothingWeakensARetentionInComplianceMode) {
  const auto make_locked = [](Type type, RetentionMode mode, std::uint64_t until_unix_ms) {
    VersionChange change = make_change(type, 1, 1, true);
    change.version.attributes.lock = {{mode, until_unix_ms}};
    return change;
  };
  constexpr std::uint64_t kUntil = UINT64_MAX / 2;
  const LockAuthority bypass{.sender_unix_ms = UINT64_MAX, .bypasses_governance = true};
  ImportedBucket bucket;
  ASSERT_TRUE(bucket.apply_change(make_locked(Type::store, RetentionMode::compliance, kUntil)));
  for (const VersionChange& change : {make_change(Type::removal, 1, 1, false), make_change(Type::update, 1, 1, true),
                                      make_locked(Type::store, RetentionMode::compliance, kUntil),
                                      make_locked(Type::update, RetentionMode::compliance, kUntil - 1),
                                      make_locked(Type::update, RetentionMode::governance, kUntil)})
    EXPECT_EQ(bucket.apply_change(change, bypass).error().code, ErrorCode::permission_denied);
  EXPECT_TRUE(bucket.apply_change(make_locked(Type::update, RetentionMode::compliance, kUntil + 1)));
}

}  // namespace
}  // namespace fhv::backup
