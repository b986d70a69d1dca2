#pragma once

// The alternative extent layout, built far enough to run under a node: each object is a sparse file that is overwritten
// in place, and the index holds only its stamps. $FHV_IN_PLACE selects it. The files have no checksums, are not freed
// by a punch or a drop, and a merge is not atomic, so its figures are an upper bound. See journal/store-layout.md.

#include <fcntl.h>

#include <set>

#include "base/log.h"
#include "store/components.h"

namespace fhv::store {

class InPlaceExtents {
 public:
  InPlaceExtents(ContentIndex& index, Catalog& catalog, std::filesystem::path directory)
      : index_(index), catalog_(catalog), directory_(std::move(directory)) {
    scope_.spawn(run_write_back());
  }

  // The log is the journal. To be called before the tail of `copy` is applied up to `through`.
  void queue_write_back(const Copy& copy, Sequence through) {
    for (std::size_t index = 0; index < through - copy.state.applied; ++index) {
      Position position = copy.tail_data[index].get_range().position;
      for (const Operation& operation : copy.state.tail[index].operations) {
        if (operation.type != Operation::Type::write_extent) continue;
        const ExtentRange range{operation.object, operation.offset, operation.data.size()};
        queued_.push_back({copy.content.id, {range, 0, position}, operation.data});
        position += range.length;
      }
    }
    write_queued_.notify_all();
  }

  // Writes the data of `changes` durably, except over newer data in the file. The write-back skips `copy` until the
  // result is destroyed.
  Task<std::shared_ptr<void>> write_changes(CopyId copy, const std::vector<Change>& changes) {
    while (writing_copies_.contains(copy)) co_await sleep_for(1ms);
    const auto entry = merging_copies_.insert(copy);
    const std::shared_ptr<void> guard(nullptr, [this, entry](void*) { merging_copies_.erase(entry); });
    Batch batch;
    for (const auto& [stamp, operation] : changes) {
      if (operation.type != Operation::Type::write_extent) continue;
      const Write write{copy, {{operation.object, operation.offset, operation.data.size()}}, operation.data};
      std::uint64_t start = operation.offset;
      for (const Extent& existing : index_.get_extent_index().find_extents(copy, write.extent.range)) {
        if (existing.position != Extent::kInPlace || existing.stamp <= stamp) continue;
        start_write(batch, write, write.extent.clip(start, existing.range.offset).range);
        start = existing.get_end();
      }
      start_write(batch, write, write.extent.clip(start, kMaxObjectSize).range);
    }
    co_await finish_batch(batch);
    co_return guard;
  }

  // Fills the ranges of `output` that `pieces` name.
  Task<> read_pieces(CopyId copy, std::vector<InPlacePiece> pieces, Bytes output) {
    std::vector<std::tuple<InPlacePiece, Bytes, Future<std::int64_t>>> reads;
    for (std::size_t index = 0; index < pieces.size();) {
      InPlacePiece piece = pieces[index];
      for (++index; index < pieces.size() && pieces[index].range.object == piece.range.object &&
                    pieces[index].range.offset == piece.range.offset + piece.range.length;
           ++index) {
        piece.range.length += pieces[index].range.length;
      }
      const std::uint64_t padding = piece.range.offset % kBlockSize;
      const Bytes buffer = Bytes::allocate(round_up(padding + piece.range.length, kBlockSize), kBlockSize);
      reads.emplace_back(piece, buffer.slice(padding, piece.range.length),
                         EventLoop::get_current().read_file(open_file(copy, piece.range.object, O_DIRECT),
                                                            piece.range.offset - padding, buffer));
    }
    for (const auto& [piece, data, result] : reads) {
      const std::int64_t size = co_await result;
      FHV_CHECK(std::cmp_greater_equal(size, piece.range.offset % kBlockSize + data.size()));
      std::ranges::copy(data.view(), output.mutable_data() + piece.output_offset);
    }
  }

 private:
  struct Write {
    CopyId copy = 0;
    Extent extent;
    Bytes data;
  };
  struct Batch {
    std::vector<std::pair<std::size_t, Future<std::int64_t>>> writes;
    std::set<int> descriptors;
  };
  // Each write-back ends with one fdatasync per file, so it collects writes for this long.
  static constexpr Duration kWriteBackDelay = 1s;
  static constexpr std::size_t kMaxWriteBackCount = 128;

  // Partial blocks go through the page cache.
  void start_write(Batch& batch, const Write& write, ExtentRange range) {
    for (std::uint64_t offset = range.offset, end = offset + range.length; offset < end;) {
      const bool is_aligned = offset % kBlockSize == 0 && end - offset >= kBlockSize;
      const std::uint64_t length = is_aligned ? (end - offset) / kBlockSize * kBlockSize
                                              : std::min(end, round_up(offset + 1, kBlockSize)) - offset;
      const Bytes buffer = Bytes::allocate(length, kBlockSize);
      std::copy_n(write.data.data() + (offset - write.extent.range.offset), length, buffer.mutable_data());
      const int descriptor = open_file(write.copy, range.object, is_aligned ? O_DIRECT : 0);
      batch.descriptors.insert(open_file(write.copy, range.object, O_DIRECT));
      batch.writes.emplace_back(length, EventLoop::get_current().write_file(descriptor, offset, {buffer}, false));
      offset += length;
    }
  }

  static Task<> finish_writes(Batch& batch) {
    for (const auto& [length, result] : batch.writes) {
      const std::int64_t size = co_await result;
      FHV_CHECK(std::cmp_equal(size, length));
    }
    batch.writes.clear();
  }

  static Task<> finish_batch(Batch& batch) {
    co_await finish_writes(batch);
    for (const int descriptor : batch.descriptors) {
      const std::int64_t result = co_await EventLoop::get_current().sync_file(descriptor);
      FHV_CHECK(result == 0);
    }
  }

  Task<> run_write_back() {
    for (;;) {
      while (queued_.empty()) co_await write_queued_.wait();
      co_await sleep_for(kWriteBackDelay);
      std::map<CopyId, std::vector<Write>> by_copy;
      for (Write& write : std::exchange(queued_, {})) {
        (merging_copies_.contains(write.copy) ? queued_ : by_copy[write.copy]).push_back(std::move(write));
      }
      for (const auto& [copy, writes] : by_copy) {
        writing_copies_.insert(copy);
        while (merging_copies_.contains(copy)) co_await sleep_for(1ms);
        co_await write_back(copy, writes);
        writing_copies_.erase(copy);
      }
    }
  }

  Task<> write_back(CopyId copy, const std::vector<Write>& writes) {
    Batch batch;
    for (const Write& write : writes) {
      if (batch.writes.size() >= kMaxWriteBackCount) co_await finish_writes(batch);
      if (!catalog_.is_live(copy)) break;
      const auto& [range, stamp, position] = write.extent;
      for (const Extent& existing : index_.get_extent_index().find_extents(copy, range)) {
        if (!existing.has_data() || existing.position - existing.range.offset != position - range.offset) continue;
        start_write(batch, write, existing.clip(range.offset, write.extent.get_end()).range);
      }
    }
    co_await finish_batch(batch);
    if (!catalog_.is_live(copy)) co_return;
    for (const Write& write : writes) index_.get_extent_index().relocate_extent(copy, write.extent, Extent::kInPlace);
  }

  int open_file(CopyId copy, std::uint64_t object, int flags) {
    std::shared_ptr<File>& file = files_[{copy, object, flags}];
    if (!file) {
      file =
          require_success(File::open(directory_ / fmt::format("object-{}-{}", copy, object), O_RDWR | O_CREAT | flags));
      // Writes that extend a file are serialized.
      FHV_CHECK(::ftruncate(file->get_descriptor(), 8 * kTiB) == 0);
    }
    return file->get_descriptor();
  }

  ContentIndex& index_;
  Catalog& catalog_;
  std::filesystem::path directory_;
  std::map<std::tuple<CopyId, std::uint64_t, int>, std::shared_ptr<File>> files_;
  std::vector<Write> queued_;
  std::multiset<CopyId> merging_copies_;
  std::set<CopyId> writing_copies_;
  Signal write_queued_;
  TaskScope scope_;
};

}  // namespace fhv::store
