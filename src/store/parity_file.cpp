#include "store/parity_file.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <xxhash.h>

#include <ranges>
#include <thread>

#include "base/log.h"
#include "base/metrics.h"
#include "base/try.h"
#include "io/disk_error.h"
#include "store/frame.h"
#include "store/index_schema.h"

namespace fhv::store {
namespace {

// The blocks of a stripe are dealt to its groups in turn, so a run of bad sectors meets each group once.
constexpr std::uint64_t kStripeBlockCount = 256;
constexpr std::uint64_t kStripeGroupCount = 16;

// Precedes the checksums.
struct TableHeader {
  std::uint64_t hash = 0;  // Of the rest of the table, with its padding.
  std::uint64_t data_size = 0;
};

std::uint64_t get_group(std::uint64_t block) {
  return block / kStripeBlockCount * kStripeGroupCount + block % kStripeGroupCount;
}

// The file consists of the data, a checksum table, the parity, and the table again. All values are in blocks.
struct ParityLayout {
  std::uint64_t data_count = 0;

  std::uint64_t get_table_count() const {
    return round_up(sizeof(TableHeader) + data_count * sizeof(std::uint32_t), kBlockSize) / kBlockSize;
  }
  std::uint64_t get_parity_start() const { return data_count + get_table_count(); }
  std::uint64_t get_parity_end() const {
    return get_parity_start() + data_count / kStripeBlockCount * kStripeGroupCount +
           std::min(data_count % kStripeBlockCount, kStripeGroupCount);
  }
  std::uint64_t get_total_count() const { return get_parity_end() + get_table_count(); }
};

// Returns nullopt if no parity file has `file_size`.
std::optional<ParityLayout> find_layout(std::uint64_t file_size) {
  const auto get_file_size = [](std::uint64_t count) { return ParityLayout{count}.get_total_count() * kBlockSize; };
  const auto counts = std::views::iota(std::uint64_t{1}, file_size / kBlockSize + 2);
  const std::uint64_t count = *std::ranges::lower_bound(counts, file_size, {}, get_file_size);
  return get_file_size(count) == file_size ? std::optional(ParityLayout{count}) : std::nullopt;
}

std::uint32_t hash_block(const char* block) { return static_cast<std::uint32_t>(XXH3_64bits(block, kBlockSize)); }

std::uint64_t hash_table(std::string_view table) {
  return XXH3_64bits(table.data() + sizeof TableHeader::hash, table.size() - sizeof TableHeader::hash);
}

std::uint64_t read_data_size(std::string_view table) {
  return load_number(table.substr(offsetof(TableHeader, data_size)));
}

std::unexpected<Error> make_uncached_error(std::uint64_t offset) {
  return make_error(ErrorCode::busy, "offset {} of an index file is not in memory", offset);
}

void xor_block(char* __restrict target, const char* __restrict source) {
  for (std::size_t offset = 0; offset < kBlockSize; ++offset) target[offset] ^= source[offset];
}

}  // namespace

void ParityEncoder::add_data(std::string_view data) {
  split_range({data_size_, data.size()}, kBlockSize, [&](StreamRange range) {
    const std::string_view part = data.substr(range.position - data_size_, range.length);
    if (part.size() == kBlockSize) return add_block(&part.front());
    partial_block_ += part;
    if (partial_block_.size() == kBlockSize) add_block(std::exchange(partial_block_, {}).data());
  });
  data_size_ += data.size();
}

void ParityEncoder::add_block(const char* block) {
  const std::uint64_t offset = get_group(checksums_.size()) * kBlockSize;
  if (offset == parity_.size()) parity_.resize(offset + kBlockSize);
  xor_block(&parity_[offset], block);
  checksums_.push_back(hash_block(block));
}

std::string ParityEncoder::finish_trailer() {
  if (data_size_ == 0) return {};
  const std::string padding(round_up(data_size_, kBlockSize) - data_size_, '\0');
  if (!padding.empty()) add_block((partial_block_ + padding).data());
  std::string table(view_object(TableHeader{.data_size = data_size_}));
  table.append(reinterpret_cast<const char*>(checksums_.data()), checksums_.size() * sizeof checksums_.front());
  table.resize(round_up(table.size(), kBlockSize));
  table.replace(0, sizeof TableHeader::hash, view_object(hash_table(table)));
  return padding + table + parity_ + table;
}

Result<std::unique_ptr<ParityFile>> ParityFile::open(const std::filesystem::path& path) {
  FHV_TRY_VALUE(return, file, File::open_essential(path, O_RDWR));
  FHV_TRY_VALUE(return, size, file->get_size());
  auto result = std::make_unique<ParityFile>(std::move(file));
  result->data_size_ = size;
  if (const auto layout = find_layout(size)) FHV_TRY(return, result->load_checksums(layout->data_count));
  return result;
}

// If both tables are readable and invalid, the file is a plain one that happens to have the size of a parity file.
Status ParityFile::load_checksums(std::uint64_t block_count) {
  const ParityLayout layout{block_count};
  std::string intact_table;
  std::optional<std::uint64_t> damaged_offset;
  Status read_status;
  for (const std::uint64_t offset : {layout.data_count * kBlockSize, layout.get_parity_end() * kBlockSize}) {
    std::string table(layout.get_table_count() * kBlockSize, '\0');
    const Result<std::size_t> size = file_->read_with_retries(offset, table);
    if (!size) read_status = std::unexpected(size.error());
    // A file whose trailer was cut short by a full disk can have the size, and end with the table, of a shorter one.
    if (size && load_number(table) == hash_table(table) &&
        round_up(read_data_size(table), kBlockSize) == block_count * kBlockSize) {
      intact_table = std::move(table);
    } else {
      damaged_offset = offset;
    }
  }
  if (intact_table.empty()) return read_status;
  if (damaged_offset) rewrite_range(*damaged_offset, intact_table);
  data_size_ = read_data_size(intact_table);
  checksums_.resize(block_count);
  std::memcpy(checksums_.data(), &intact_table[sizeof(TableHeader)], block_count * sizeof checksums_.front());
  return {};
}

Result<std::size_t> ParityFile::read_data(std::uint64_t offset, std::span<char> output) const {
  return read_blocks(offset, output, /*may_wait=*/true);
}

Result<std::size_t> ParityFile::read_cached_data(std::uint64_t offset, std::span<char> output) const {
  if (!has_nonblocking_reads_) return read_data(offset, output);
  Result<std::size_t> size = read_blocks(offset, output, /*may_wait=*/false);
  return has_nonblocking_reads_ ? size : read_data(offset, output);
}

// Any other failure is also left for a blocking read to classify.
Result<std::size_t> ParityFile::read_without_waiting(std::uint64_t offset, std::span<char> output) const {
  if (output.empty()) return 0;
  const iovec vector{output.data(), output.size()};
  const ssize_t size = ::preadv2(file_->get_descriptor(), &vector, 1, static_cast<off_t>(offset), RWF_NOWAIT);
  if (std::cmp_equal(size, output.size())) return output.size();
  if (size < 0 && errno == EOPNOTSUPP) has_nonblocking_reads_ = false;
  return make_uncached_error(offset);
}

Result<std::size_t> ParityFile::read_blocks(std::uint64_t offset, std::span<char> output, bool may_wait) const {
  output = output.first(std::min<std::uint64_t>(output.size(), data_size_ - std::min(offset, data_size_)));
  if (!has_parity() || output.empty())
    return may_wait ? file_->read_with_retries(offset, output) : read_without_waiting(offset, output);
  const std::uint64_t start = offset / kBlockSize * kBlockSize;
  const std::uint64_t size = round_up(offset + output.size(), kBlockSize) - start;
  const auto buffer = std::make_unique_for_overwrite<char[]>(size);
  const Result<std::size_t> result =
      may_wait ? file_->read_once(start, {buffer.get(), size}) : read_without_waiting(start, {buffer.get(), size});
  if (!result && !is_corrupt(result)) return result;
  for (std::uint64_t block_offset = 0; block_offset < size; block_offset += kBlockSize) {
    const std::uint64_t index = (start + block_offset) / kBlockSize;
    const std::span block(buffer.get() + block_offset, kBlockSize);
    if (is_intact(index, block)) continue;
    if (!may_wait) return make_uncached_error(offset);
    FHV_TRY(return, recover_block(index, block));
  }
  std::copy_n(buffer.get() + (offset - start), output.size(), output.data());
  return output.size();
}

bool ParityFile::is_intact(std::uint64_t index, std::span<const char> block) const {
  return hash_block(block.data()) == checksums_[index];
}

Status ParityFile::recover_block(std::uint64_t index, std::span<char> block) const {
  const std::lock_guard lock(mutex_);
  for (const auto* delay = kReadRetryDelays.begin();; std::this_thread::sleep_for(*delay++)) {
    const Result<std::size_t> size = file_->read_once(index * kBlockSize, block);
    if (is_intact(index, block)) return {};
    if (!size && !is_corrupt(size)) return std::unexpected(size.error());
    const Status status = reconstruct_block(index, block);
    if (!status && !is_corrupt(status)) return status;
    if (status && is_intact(index, block)) break;
    const bool has_read_error = !size || !status;
    if (has_read_error && delay != kReadRetryDelays.end() && !retried_blocks_.contains(index)) continue;
    retried_blocks_.insert(index);
    return make_error(ErrorCode::corrupt, "offset {} of {} is damaged beyond its parity", index * kBlockSize,
                      file_->get_path().string());
  }
  rewrite_range(index * kBlockSize, {block.data(), block.size()});
  return {};
}

Status ParityFile::reconstruct_block(std::uint64_t index, std::span<char> block) const {
  const ParityLayout layout{checksums_.size()};
  FHV_TRY(return, file_->read_once((layout.get_parity_start() + get_group(index)) * kBlockSize, block));
  const std::uint64_t stripe_start = index / kStripeBlockCount * kStripeBlockCount;
  const std::uint64_t stripe_end = std::min(stripe_start + kStripeBlockCount, layout.data_count);
  std::string member(kBlockSize, '\0');
  for (std::uint64_t other = stripe_start + index % kStripeGroupCount; other < stripe_end; other += kStripeGroupCount) {
    if (other == index) continue;
    FHV_TRY(return, file_->read_once(other * kBlockSize, member));
    xor_block(block.data(), member.data());
  }
  return {};
}

// It needs no sync, since a rewrite that is lost or fails leaves the same damage for the next read to restore.
void ParityFile::rewrite_range(std::uint64_t offset, std::string_view data) const {
  ++get_metric(MetricType::counter, "fhv_store_index_repairs_total", "Damaged index blocks restored from parity.");
  const Status status = file_->write_data(offset, data);
  log_message(LogLevel::error, "restored {} damaged bytes at offset {} of {}{}", data.size(), offset,
              file_->get_path().string(), status ? "" : ", but cannot rewrite them: " + status.error().message);
}

Status add_parity(const std::filesystem::path& path) {
  FHV_TRY_VALUE(return, source, ParityFile::open(path));
  if (source->has_parity() || source->get_data_size() == 0) return {};
  const std::filesystem::path pending_path = path.parent_path() / "parity.new";
  const auto write_copy = [&]() -> Status {
    FHV_TRY_VALUE(return, target, File::open(pending_path, O_WRONLY | O_CREAT | O_TRUNC));
    ParityEncoder encoder;
    for (std::string data(kMiB, '\0'); encoder.get_data_size() < source->get_data_size(); encoder.add_data(data)) {
      data.resize(std::min(kMiB, source->get_data_size() - encoder.get_data_size()));
      FHV_TRY(return, source->read_data(encoder.get_data_size(), data));
      FHV_TRY(return, target->write_data(encoder.get_data_size(), data));
    }
    FHV_TRY(return, target->write_data(source->get_data_size(), encoder.finish_trailer()));
    FHV_TRY(return, target->sync());
    return rename_file(pending_path, path);
  };
  const Status status = write_copy();
  if (!status) ::unlink(pending_path.c_str());
  return status;
}

}  // namespace fhv::store
