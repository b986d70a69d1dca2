#pragma once

// Minimal clients of the three stock protocols. The gateways retry refusals, so every failure here is a tenant's error.

#include <map>
#include <memory>

#include "io/future.h"
#include "io/stream.h"

namespace fhv::load {

inline constexpr std::size_t kBlockSize = 4 * kKiB;
inline constexpr std::size_t kMaxSegmentSize = 4 * kMiB;

struct VolumeSpecification {
  std::string name;
  std::string kind;
  std::string address;  // Of the gateway.
  std::string access_key;
  std::string secret_key;
  std::uint64_t data_bytes = 0;
  bool is_aged = false;
  bool has_large_objects = false;  // All of them are large, except those that the tenant's requests use.
  std::uint64_t seed = 0;
  double mean_iops = 0;
  double burst_iops = 0;  // 0 for a tenant with a steady rate.
};

// A volume as numbered segments: ranges of a disk with holes between them, files of a tree, or objects of a bucket.
// Any number of transfers may be in progress.
class Endpoint {
 public:
  virtual ~Endpoint() = default;
  virtual Task<Status> connect_volume() = 0;
  // A bucket accepts only whole segments. `is_new` is set for the first write of a segment.
  virtual Task<Status> write_segment(std::size_t segment, std::size_t offset, Bytes data, bool is_new) = 0;
  virtual Task<Result<Bytes>> read_segment(std::size_t segment, std::size_t offset, std::size_t length) = 0;
};

std::unique_ptr<Endpoint> create_nbd_endpoint(const VolumeSpecification& volume, std::size_t segment_count);
std::unique_ptr<Endpoint> create_nfs_endpoint(const VolumeSpecification& volume);
std::unique_ptr<Endpoint> create_s3_endpoint(const VolumeSpecification& volume);

// One connection whose replies name their requests and may arrive in any order.
class PipelinedEndpoint : public Endpoint {
 protected:
  struct Reply {
    std::uint32_t request_id = 0;
    Result<Bytes> body;
  };

  Task<Status> open_connection(std::string address);
  bool is_closed() const { return failure_.has_value(); }
  void start_receiver() { scope_.spawn(run_receiver()); }
  std::uint32_t allocate_request_id() { return ++last_request_id_; }
  Task<Result<Bytes>> exchange_request(std::uint32_t request_id, ByteChain request);
  // RPC clients ignore such a reply, and the NFS gateway relies on that.
  virtual bool ignores_unawaited_replies() const { return false; }
  // An error ends the connection.
  virtual Task<Result<Reply>> receive_reply() = 0;

  std::unique_ptr<Stream> stream_;
  std::optional<BufferedReader> reader_;
  std::optional<BatchWriter> writer_;

 private:
  Task<> run_receiver();

  std::uint32_t last_request_id_ = draw_random() >> 33;  // NFS servers deduplicate by transaction id.
  std::map<std::uint32_t, Future<Result<Bytes>>> pending_;
  std::optional<Error> failure_;
  TaskScope scope_;
};

}  // namespace fhv::load
