#include "bucket_fixture.h"
#include "replication/space_check.h"
#include "volume/bucket/records.h"

namespace fhv::bucket {
namespace {

TEST_F(BucketTest, OnlyAccessKeysAreStoredOnceTheReserveIsExhausted) {
  MemoryStore store;
  const auto is_admitted = [&](Table table) {
    const Operation put{.type = Operation::Type::put_key, .key = make_key(table, 1), .data = make_data(50, 'a')};
    return check_space(store, bucket_.get_configuration(), {put}, {.is_reserve_exhausted = true}).has_value();
  };
  EXPECT_TRUE(is_admitted(Table::keys));
  EXPECT_FALSE(is_admitted(Table::objects));
}

}  // namespace
}  // namespace fhv::bucket
