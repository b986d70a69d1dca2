#pragma once

#include <random>

#include "endpoint.h"

namespace fhv::load {

struct Sample {
  Instant intended_time;
  Duration send_delay;  // How late the generator was.
  Duration latency;     // From intended_time.
};

// What the tenants of one process have seen.
struct Totals {
  std::uint64_t arrived_count = 0;  // Of the open-loop requests.
  std::uint64_t ended_count = 0;
  std::uint64_t error_count = 0;
  std::uint64_t wrong_block_count = 0;
  std::uint64_t verified_bytes = 0;
  std::vector<std::string> messages;  // The first few errors and wrong blocks.
};

// Generates one volume's I/O and knows its expected content: each 4 KiB block is a pseudorandom function of the
// volume's seed, the block's index and the number of writes to it. Transfers in progress never overlap, so every read
// has exactly one correct result.
class Tenant {
 public:
  struct Range {
    std::size_t segment = 0;
    std::size_t first_block = 0;  // Within the volume.
    std::size_t block_count = 0;
  };

  Tenant(VolumeSpecification volume, Totals& totals);

  const std::string& get_name() const { return volume_.name; }
  const std::vector<Range>& get_segments() const { return segments_; }
  // Returns the disjoint ranges whose overwriting, in random order, ages the volume.
  std::vector<Range> draw_ageing_ranges();
  // Returns disjoint ranges of a request's size that cover about `fraction` of a disk or a file tree.
  std::vector<Range> draw_changed_ranges(double fraction);
  const std::vector<Sample>& get_samples() const { return samples_; }

  // Replaces the connection, and yields whether that succeeded. Precondition: no transfer is in progress.
  Task<bool> connect_volume();
  Task<> write_range(Range range);
  Task<> verify_range(Range range);

  // Starts open-loop Poisson arrivals at `rate_factor` times the volume's rate, in place of any earlier ones.
  void start_load(double rate_factor);
  // Adds one arrival now.
  void start_request();
  // Starts a 4 KiB writer of depth 1 that sends at most once per `interval`.
  void start_probe(Duration interval);
  // Returns the longest time between two of the probe's acknowledgements since the previous call.
  Duration take_longest_gap();
  void stop_probe() { is_probing_ = false; }
  void stop_load() { arrivals_.cancel(); }
  Task<> join_transfers() { return transfers_.join(); }

 private:
  struct Block {
    std::uint32_t version = 0;
    bool is_busy = false;
    bool is_uncertain = false;  // Its last write failed.
  };

  std::size_t get_segment_offset(const Range& range) const;
  std::span<Block> get_blocks(const Range& range) {
    return std::span(blocks_).subspan(range.first_block, range.block_count);
  }
  std::size_t draw_request_blocks();
  std::size_t draw_aged_blocks();
  // Divides the segments into ranges of the lengths that `draw_blocks` returns, and keeps about `fraction` of them.
  std::vector<Range> draw_disjoint_ranges(double fraction, std::size_t (Tenant::*draw_blocks)());
  Range draw_range();
  Task<> generate_arrivals(double rate_factor);
  Task<> run_request(Instant intended_time);
  Task<> run_probe(Duration interval);
  Bytes generate_content(const Range& range) const;
  void record_problem(std::uint64_t& counter, std::string_view message);

  const VolumeSpecification volume_;
  Totals& totals_;
  std::mt19937_64 random_;
  std::vector<Range> segments_;  // Segment 0 is the probe's block.
  std::vector<std::size_t> request_segments_;
  std::vector<Block> blocks_;
  std::vector<Sample> samples_;
  std::unique_ptr<Endpoint> endpoint_;
  std::uint64_t start_count_ = 0;
  bool is_probing_ = false;
  Instant last_probe_time_;
  Duration longest_gap_{};
  Signal range_released_;
  TaskScope transfers_;
  TaskScope arrivals_;
};

}  // namespace fhv::load
