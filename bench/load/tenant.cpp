#include "tenant.h"

#include <algorithm>
#include <cstring>

namespace fhv::load {
namespace {

// After published cloud block traces: the mean request has 32 KiB, most are smaller, and most are writes.
constexpr std::array<double, 7> kRequestSizeWeights = {45, 10, 15, 10, 10, 6, 4};  // For 4 KiB << index.
constexpr std::size_t kMaxRequestBlocks = 1 << (kRequestSizeWeights.size() - 1);
constexpr double kWriteFraction = 0.75;
constexpr double kBurstTrafficFraction = 0.5;  // Of a bursting tenant's requests.
constexpr Duration kRateInterval = 200ms;      // A tenant is in or out of a burst for this long.
constexpr Duration kMaxLookahead = 10s;        // Bounds the search for a nearly idle tenant's next request.
constexpr double kLargeSegmentFraction = 0.1;  // Of the files or objects.
constexpr double kAgedFraction = 0.9;          // Of an aged disk's blocks.
constexpr std::size_t kMaxAgedBlocks = 4;
constexpr int kRangeDrawCount = 8;
constexpr std::size_t kMaxMessageCount = 10;

// The scheduler's clock may be cached.
Instant read_clock() { return std::chrono::steady_clock::now(); }

// The finalizer of SplitMix64.
std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

}  // namespace

Tenant::Tenant(VolumeSpecification volume, Totals& totals)
    : volume_(std::move(volume)), totals_(totals), random_(volume_.seed), segments_{{0, 0, 1}} {
  blocks_.resize(std::max<std::size_t>(volume_.data_bytes / kBlockSize, 2));
  std::uniform_int_distribution<std::size_t> large_size(kMiB / kBlockSize, kMaxSegmentSize / kBlockSize);
  // Requests go to a bucket's small objects only, and must not wait for each other.
  const auto min_small_count = static_cast<std::size_t>(kRangeDrawCount + volume_.mean_iops + volume_.burst_iops);
  for (std::size_t first_block = 1; first_block < blocks_.size(); first_block += segments_.back().block_count) {
    const double large_fraction = volume_.has_large_objects ? 1 : kLargeSegmentFraction;
    const bool may_be_large = (!volume_.is_aged || volume_.has_large_objects) && segments_.size() > min_small_count;
    const bool is_large =
        volume_.kind == "block" || (may_be_large && std::bernoulli_distribution(large_fraction)(random_));
    const std::size_t small_count = volume_.is_aged ? draw_aged_blocks() : draw_request_blocks();
    const std::size_t count = std::min(is_large ? large_size(random_) : small_count, blocks_.size() - first_block);
    if (volume_.kind != "bucket" || count <= kMaxRequestBlocks) request_segments_.push_back(segments_.size());
    segments_.push_back({segments_.size(), first_block, count});
  }
}

Task<bool> Tenant::connect_volume() {
  endpoint_ = volume_.kind == "block"  ? create_nbd_endpoint(volume_, segments_.size())
              : volume_.kind == "file" ? create_nfs_endpoint(volume_)
                                       : create_s3_endpoint(volume_);
  const Status status = co_await endpoint_->connect_volume();
  if (!status) record_problem(totals_.error_count, "connect: " + status.error().message);
  co_return status.has_value();
}

std::size_t Tenant::get_segment_offset(const Range& range) const {
  return (range.first_block - segments_[range.segment].first_block) * kBlockSize;
}

std::size_t Tenant::draw_request_blocks() {
  static std::discrete_distribution<int> distribution(kRequestSizeWeights.begin(), kRequestSizeWeights.end());
  return std::size_t{1} << distribution(random_);
}

std::size_t Tenant::draw_aged_blocks() { return 1 + random_() % kMaxAgedBlocks; }

std::vector<Tenant::Range> Tenant::draw_ageing_ranges() {
  if (!volume_.is_aged || volume_.kind != "block") return {};
  return draw_disjoint_ranges(kAgedFraction, &Tenant::draw_aged_blocks);
}

std::vector<Tenant::Range> Tenant::draw_changed_ranges(double fraction) {
  if (volume_.kind == "bucket") return {};
  return draw_disjoint_ranges(fraction, &Tenant::draw_request_blocks);
}

std::vector<Tenant::Range> Tenant::draw_disjoint_ranges(double fraction, std::size_t (Tenant::*draw_blocks)()) {
  std::vector<Range> ranges;
  for (Range rest : segments_) {
    while (rest.block_count > 0) {
      const std::size_t count = std::min((this->*draw_blocks)(), rest.block_count);
      if (std::bernoulli_distribution(fraction)(random_)) ranges.push_back({rest.segment, rest.first_block, count});
      rest = {rest.segment, rest.first_block + count, rest.block_count - count};
    }
  }
  return ranges;
}

Tenant::Range Tenant::draw_range() {
  const Range segment = segments_[request_segments_[random_() % request_segments_.size()]];
  if (volume_.kind == "bucket") return segment;
  const std::size_t count = std::min(draw_request_blocks(), segment.block_count);
  return {segment.segment, segment.first_block + random_() % (segment.block_count - count + 1), count};
}

void Tenant::start_load(double rate_factor) {
  arrivals_.cancel();
  arrivals_.spawn(generate_arrivals(rate_factor));
}

void Tenant::start_request() { transfers_.spawn(run_request(read_clock())); }

Task<> Tenant::generate_arrivals(double rate_factor) {
  using Seconds = std::chrono::duration<double>;
  // Keeps the arrival times independent of the latencies.
  std::mt19937_64 random(mix_bits(volume_.seed + start_count_++));
  const bool has_bursts = volume_.burst_iops > volume_.mean_iops;
  const double steady_iops = volume_.mean_iops * (has_bursts ? 1 - kBurstTrafficFraction : 1);
  std::bernoulli_distribution is_burst(has_bursts ? (volume_.mean_iops - steady_iops) / volume_.burst_iops : 0);
  for (Instant interval_start = get_time();; interval_start += kRateInterval) {
    if (interval_start > get_time() + kMaxLookahead) co_await sleep_until(interval_start - kRateInterval);
    const double iops = steady_iops + (is_burst(random) ? volume_.burst_iops : 0);
    std::exponential_distribution<double> delay(rate_factor * iops);
    for (Seconds elapsed(delay(random)); elapsed < kRateInterval; elapsed += Seconds(delay(random))) {
      const Instant intended_time = interval_start + std::chrono::duration_cast<Duration>(elapsed);
      co_await sleep_until(intended_time);
      transfers_.spawn(run_request(intended_time));
    }
  }
}

Task<> Tenant::run_request(Instant intended_time) {
  const Duration send_delay = read_clock() - intended_time;
  ++totals_.arrived_count;
  Range range = draw_range();
  for (int draw_count = 1; std::ranges::any_of(get_blocks(range), &Block::is_busy); ++draw_count) {
    if (draw_count % kRangeDrawCount == 0) co_await range_released_.wait();
    range = draw_range();
  }
  for (Block& block : get_blocks(range)) block.is_busy = true;
  co_await (std::bernoulli_distribution(kWriteFraction)(random_) ? write_range(range) : verify_range(range));
  ++totals_.ended_count;
  samples_.push_back({intended_time, send_delay, read_clock() - intended_time});
  for (Block& block : get_blocks(range)) block.is_busy = false;
  range_released_.notify_all();
}

void Tenant::start_probe(Duration interval) {
  is_probing_ = true;
  last_probe_time_ = read_clock();
  transfers_.spawn(run_probe(interval));
}

Task<> Tenant::run_probe(Duration interval) {
  while (is_probing_) {
    const Instant send_time = read_clock();
    co_await write_range(segments_.front());
    const Instant now = read_clock();
    longest_gap_ = std::max(longest_gap_, now - std::exchange(last_probe_time_, now));
    co_await sleep_until(send_time + interval);
  }
}

Duration Tenant::take_longest_gap() {
  return std::max(std::exchange(longest_gap_, {}), read_clock() - last_probe_time_);
}

Task<> Tenant::write_range(Range range) {
  const bool is_new = blocks_[range.first_block].version == 0;
  for (Block& block : get_blocks(range)) ++block.version;
  const Status status =
      co_await endpoint_->write_segment(range.segment, get_segment_offset(range), generate_content(range), is_new);
  for (Block& block : get_blocks(range)) block.is_uncertain = !status;
  if (!status) record_problem(totals_.error_count, "write: " + status.error().message);
}

Task<> Tenant::verify_range(Range range) {
  const std::size_t length = range.block_count * kBlockSize;
  const Result<Bytes> actual = co_await endpoint_->read_segment(range.segment, get_segment_offset(range), length);
  if (!actual) co_return record_problem(totals_.error_count, "read: " + actual.error().message);
  const Bytes expected = generate_content(range);
  for (std::size_t index = 0; index < range.block_count; ++index) {
    const Block& block = blocks_[range.first_block + index];
    if (block.is_uncertain) continue;
    const std::size_t offset = index * kBlockSize;
    if (actual->size() == length && std::memcmp(actual->data() + offset, expected.data() + offset, kBlockSize) == 0) {
      totals_.verified_bytes += kBlockSize;
    } else {
      record_problem(totals_.wrong_block_count,
                     fmt::format("offset {} of segment {} does not hold version {}", get_segment_offset(range) + offset,
                                 range.segment, block.version));
    }
  }
}

Bytes Tenant::generate_content(const Range& range) const {
  constexpr std::uint64_t kIncrement = 0x9e3779b97f4a7c15;
  const Bytes content = Bytes::allocate(range.block_count * kBlockSize);
  char* output = content.mutable_data();
  for (std::size_t index = range.first_block; index < range.first_block + range.block_count; ++index) {
    std::uint64_t state = mix_bits(mix_bits(mix_bits(volume_.seed) + index) + blocks_[index].version);
    for (const char* end = output + kBlockSize; output < end; output += sizeof state) {
      const std::uint64_t word = mix_bits(state += kIncrement);
      std::memcpy(output, &word, sizeof word);
    }
  }
  return content;
}

void Tenant::record_problem(std::uint64_t& counter, std::string_view message) {
  ++counter;
  if (totals_.messages.size() < kMaxMessageCount)
    totals_.messages.push_back(fmt::format("{}: {}", volume_.name, message));
}

}  // namespace fhv::load
