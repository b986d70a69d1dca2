#pragma once

// The records that belong to a range of object keys, a page at a time. Internal to this directory.

#include "volume/bucket/bucket.h"

namespace fhv::bucket {

// These bound the time for which a slice is refused. A page exceeds them by the records of at most one blob.
inline constexpr std::size_t kMaxPageRecordCount = 2048;
inline constexpr std::uint64_t kMaxPageBytes = kMiB;
inline constexpr std::size_t kScanBatchSize = 129;
// The records of an object with a blob in a data shard.
inline constexpr std::size_t kRecordsPerLargeObject = 3;

// True if the object's bytes move with its key.
inline bool has_own_extent(const ObjectInfo& info) { return info.blob != 0 && !has_blob_record(info); }

struct SliceRecord {
  std::string key;
  Bytes value;
  bool has_data = false;  // For an object: its bytes follow those of the earlier ones in the page's data.
};

// The encoding of ReadSlice::Reply::records.
struct SliceRecords {
  std::vector<SliceRecord> records;
  std::uint64_t volume_time_ms = 0;  // The donor's, to which the deadlines refer.
  std::uint64_t object_time_ms = 0;  // Of its ObjectClock.
  std::uint64_t deleted_unix_ms = 0;
  // Present if the donor has a FeatureState.
  std::optional<SettingsEpoch> named_settings_epoch;
  std::uint64_t retention_time_ms = 0;
  std::uint64_t next_pass_unix_ms = 0;  // When the lifecycle rules must next be applied to these keys.
  std::uint64_t rollback_unix_ms = 0;
};

struct SlicePage {
  // Bytes that the range holds itself.
  struct LocalBytes {
    ExtentRange address;  // In the blob.
    ExtentRange extent;
  };
  struct Object {
    std::size_t record_index = 0;
    ObjectRecord record;
  };

  std::vector<SliceRecord> records;
  std::vector<Object> objects;
  std::vector<std::pair<BlobId, BlobRecord>> blobs;
  std::vector<LocalBytes> unpinned;        // `records` has their locations, which are not stored yet.
  std::vector<std::string> obsolete_keys;  // The PartRecords of parts that a manifest has taken over.
  std::string next_cursor;                 // Empty at the end.
};

// `cursor` is empty, or the next_cursor of the previous page. With `is_for_conversion`, the page ends where it will
// after convert_small_objects.
SlicePage collect_page(Bucket& bucket, const KeyBounds& bounds, const std::string& cursor,
                       bool is_for_conversion = false);
// Stores a location and a ShardBlobRecord for each of page.unpinned. Their ids depend only on the addresses, so a range
// that has lost this mutation recreates the blobs that the recipient refers to.
void pin_blobs(Bucket& bucket, SlicePage& page);
// Gives each small object of `page` a BlobRecord, and adds it to page.unpinned.
void convert_small_objects(Bucket& bucket, SlicePage& page);
// Returns SliceRecords, and attaches the data. Precondition: page.unpinned is empty.
Bytes export_page(Bucket& bucket, SlicePage page);
// Returns false, without a write, if the range has a blob with an id that `page` uses, or older settings than the
// donor.
bool import_page(Bucket& bucket, const SliceRecords& page, Bytes data);
// Deletes the records and the data of the small objects.
void erase_page(Bucket& bucket, SlicePage page);

}  // namespace fhv::bucket
