// Feeds the input to an NBD connection, and to the block executor as a command, on a disk that checks every access.

#include <algorithm>

#include "gateway/nbd/session.h"
#include "support/manual_scheduler.h"
#include "volume/transaction.h"

namespace fhv {
namespace {

constexpr std::uint64_t kDiskSize = 64 * kKiB;

class MemoryDisk final : public VolumeClient, public Transaction {
 public:
  Result<IoReply> run_command(const IoCall& call) {
    is_read_only_ = !call.is_mutation;
    Result<Bytes> result = execute_block_command(*this, call.command, call.data);
    if (!result) return std::unexpected(result.error());
    return IoReply{*result, std::exchange(attached_, {})};
  }

  Task<Result<IoReply>> execute(IoCall call) override {
    co_await sleep_for(draw_jitter(1ms));
    if (draw_random() % 64 == 0) co_return make_error(ErrorCode::wrong_state, "injected refusal");
    co_return run_command(call);
  }
  Task<Status> wait_until_attached(Duration) override { co_return Status{}; }
  const Configuration& get_configuration() const override { return configuration_; }

  const VolumeProperties& get_properties() const override { return configuration_.properties; }
  VolumeId get_volume_id() const override { return VolumeId{1}; }
  bool is_read_only() const override { return is_read_only_; }
  Sequence get_sequence() const override { return 1; }
  std::uint64_t get_unix_nanoseconds() const override { return 0; }
  std::uint64_t get_allocated_bytes() const override { return 0; }
  std::uint64_t get_free_bytes() const override { return kDiskSize; }
  void select_snapshot(Sequence) override {}
  std::vector<ExtentRange> list_changed_extents(ExtentRange range, Sequence, std::size_t) override { return {range}; }
  ChangeBatch list_changes(Sequence, Address, std::size_t) override { return {.next = {Address::Space::end}}; }
  std::optional<Bytes> get_value(std::string_view key) override { return values_[std::string(key)]; }
  std::vector<KeyValue> scan_keys(std::string_view, std::string_view, std::size_t) override { return {}; }
  void put_value(std::string key, Bytes value) override { values_[key] = value; }
  void delete_key(std::string) override {}

  // Reports the runs of nonzero bytes.
  std::vector<ExtentRange> list_extents(ExtentRange range, std::size_t max_count) override {
    const std::span<char> bytes = access_range(range, false);
    std::vector<ExtentRange> ranges;
    for (auto end = bytes.begin(); ranges.size() < max_count;) {
      const auto start = std::find_if(end, bytes.end(), std::identity{});
      end = std::find(start, bytes.end(), 0);
      if (start == end) break;
      ranges.push_back({0, range.offset + (start - bytes.begin()), static_cast<std::uint64_t>(end - start)});
    }
    return ranges;
  }
  void attach_extent(ExtentRange range) override {
    attached_.push_back(Bytes::copy_from({access_range(range, false).data(), range.length}));
  }
  void write_extent(std::uint64_t object, std::uint64_t offset, Bytes data) override {
    std::ranges::copy(data.view(), access_range({object, offset, data.size()}, true).begin());
  }
  void lose_extent(ExtentRange) override { std::abort(); }
  void write_remote_extent(const RemoteExtent&) override { std::abort(); }
  void punch_extent(ExtentRange range) override { std::ranges::fill(access_range(range, true), 0); }

 private:
  std::span<char> access_range(ExtentRange range, bool is_modification) {
    FHV_CHECK(is_modification != is_read_only_ && range.object == 0 && range.length > 0);
    FHV_CHECK(range.offset < kDiskSize && range.length <= kDiskSize - range.offset);
    return std::span(content_).subspan(range.offset, range.length);
  }

  const Configuration configuration_{.properties = {.name = "disk", .size_bytes = kDiskSize}};
  std::vector<char> content_ = std::vector<char>(kDiskSize);
  std::map<std::string, std::optional<Bytes>> values_;
  std::vector<Bytes> attached_;
  bool is_read_only_ = true;
};

class SingleVolumeClient final : public Client {
 public:
  Task<Result<std::shared_ptr<VolumeClient>>> open_volume(std::string name) override {
    if (name != "disk") co_return make_error(ErrorCode::not_found, "volume '{}' does not exist", name);
    co_return disk;
  }
  Task<Result<std::shared_ptr<VolumeClient>>> open_volume_by_id(VolumeId) override { co_return disk; }
  const std::shared_ptr<MemoryDisk> disk = std::make_shared<MemoryDisk>();
};

// Delivers the input in pieces of random length, with pauses in which requests complete.
class InputStream final : public Stream {
 public:
  explicit InputStream(std::string_view input) : input_(input) {}
  Task<Result<std::size_t>> read_some(std::span<char> buffer) override {
    co_await sleep_for(draw_jitter(1ms));
    const std::size_t length = input_.copy(buffer.data(), std::min(buffer.size(), 1 + draw_random() % 256));
    input_.remove_prefix(length);
    co_return length;
  }
  Task<Status> write_all(ByteChain) override { co_return Status{}; }
  void shut_down() override { input_ = {}; }
  std::string get_peer_host() const override { return ""; }
  int get_descriptor() const override { return -1; }

 private:
  std::string_view input_;
};

Task<Result<std::vector<std::string>>> list_volumes() { co_return std::vector<std::string>{"disk"}; }

Task<Done> serve_input(std::string_view input) {
  SingleVolumeClient client;
  const nbd::ExportOptions options{.holder = input.size() % 2 == 0 ? "" : "holder"};
  nbd::SessionContext context{options, client, list_volumes};
  InputStream stream(input);
  co_await nbd::serve_connection(context, stream);
  FHV_CHECK(context.buffered_bytes == 0);

  const Bytes command = Bytes::copy_from(input);
  for (const bool is_mutation : {true, false}) std::ignore = client.disk->run_command({command, command, is_mutation});
  co_return Done{};
}

}  // namespace
}  // namespace fhv

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  fhv::ManualScheduler scheduler(size);
  scheduler.run_task(fhv::serve_input({reinterpret_cast<const char*>(data), size}));
  return 0;
}
