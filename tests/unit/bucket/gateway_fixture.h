#pragma once

// A gateway on the simulated cluster, and transfers with its bucket "data".

#include "../orchestrator/simulated_fleet.h"
#include "gateway/s3/key_management.h"
#include "gateway/s3/transfer.h"

namespace fhv::s3 {

inline constexpr std::uint64_t kObjectSize = bucket::kChunkSize + 4 * kKiB;

class RepeatedByte final : public ContentSource {
 public:
  explicit RepeatedByte(char value) : value_(value) {}
  Task<S3Result<Bytes>> read_chunk(std::size_t max_length) override {
    const std::size_t length = std::min<std::uint64_t>(max_length, remaining_bytes_);
    remaining_bytes_ -= length;
    co_return Bytes::copy_from(std::string(length, value_));
  }

 private:
  char value_;
  std::uint64_t remaining_bytes_ = kObjectSize;
};

// Destroying it is a crash.
struct GatewayProcess {
  GatewayProcess(SimulatedCluster& cluster, std::string name) : caller(cluster.create_caller(std::move(name))) {
    const ProcessContext context(caller->get_process());
    client = create_client(caller->get_transport(), {10s});
    gateway.emplace(caller->get_transport(), *client, GatewayOptions{});
  }
  ~GatewayProcess() {
    const ProcessContext context(caller->get_process());
    caller->cancel_tasks();
    gateway.reset();
    client.reset();
  }

  std::unique_ptr<SimulatedCaller> caller;
  std::unique_ptr<Client> client;
  std::optional<Gateway> gateway;
};

inline Task<S3Status> put_object(Gateway& gateway, AccessKey access_key, std::string key, char value) {
  BucketHandle handle(gateway, access_key, "data");
  FHV_TRY(co_return, co_await handle.open_volume());
  ContentWriter writer(handle);
  RepeatedByte source(value);
  FHV_TRY(co_return, co_await writer.write_content(source, {key, kObjectSize}, ChecksumAlgorithm::none));
  FHV_TRY(co_return, co_await handle.execute(bucket::PutObject{.key = key, .blob = writer.get_blob()}));
  writer.mark_published();
  co_return S3Status();
}

inline Task<S3Result<std::string>> get_object(Gateway& gateway, AccessKey access_key, std::string key) {
  BucketHandle handle(gateway, access_key, "data");
  FHV_TRY_VALUE(co_return, object, co_await open_object(handle, {key}));
  ObjectReader reader(handle, key, object);
  for (std::string content;;) {
    FHV_TRY_VALUE(co_return, chunk, co_await reader.read_chunk(bucket::kChunkSize));
    if (chunk.empty()) co_return content;
    content += chunk.view();
  }
}

}  // namespace fhv::s3
