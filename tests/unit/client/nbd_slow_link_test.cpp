// The NBD gateway closes a stalled client, but not a slow one.

#include "../orchestrator/simulated_fleet.h"
#include "gateway/nbd/session.h"

namespace fhv {
namespace {

using namespace std::string_literals;

constexpr std::size_t kRequestSize = 16 * kMiB;

// Transfers `rate` bytes per second each way, and closes some minutes after its input.
class SlowStream final : public Stream {
 public:
  SlowStream(std::string input, std::size_t rate) : input_(std::move(input)), rate_(rate) {}

  Task<Result<std::size_t>> read_some(std::span<char> buffer) override {
    co_await sleep_for(read_size_ == input_.size() ? 290s : 1s);
    const std::size_t length = input_.copy(buffer.data(), std::min(buffer.size(), rate_), read_size_);
    read_size_ += length;
    co_return length;
  }
  Task<Status> write_all(ByteChain chain) override {
    for (const std::size_t end = written_size_ + get_total_size(chain); written_size_ < end;) {
      co_await sleep_for(1s);
      written_size_ = std::min(end, written_size_ + rate_);
    }
    co_return Status();
  }
  void shut_down() override {}
  std::string get_peer_host() const override { return ""; }
  int get_descriptor() const override { return -1; }
  std::uint64_t get_transferred_size() const override { return read_size_ + written_size_; }

 private:
  std::string input_;
  std::size_t rate_;
  std::size_t read_size_ = 0;
  std::size_t written_size_ = 0;
};

// Yields true if the payload of one request to the disk "v0" is transferred in full.
Task<bool> transfer_payload(Transport& transport, bool is_write, std::size_t rate) {
  const std::string handshake = "\0\0\0\3IHAVEOPT\0\0\0\1\0\0\0\2v0"s;
  const std::string request =
      "\x25\x60\x95\x13\0\0\0"s + (is_write ? '\1' : '\0') + std::string(16, '\0') + "\1\0\0\0"s;
  SlowStream stream(handshake + request + std::string(is_write ? kRequestSize : 0, 'a'), rate);
  const std::unique_ptr<Client> client = create_client(transport, {});
  const nbd::ExportOptions options;
  nbd::SessionContext context{options, *client};
  co_await nbd::serve_connection(context, stream);
  co_return stream.get_transferred_size() > kRequestSize;
}

using NbdSlowLink = SimulatedFleet;

TEST_F(NbdSlowLink, ClosesOnlyAClientBelowTheMinimumRate) {
  start_cluster(3, 3, 1);
  for (const bool is_write : {false, true}) {
    EXPECT_TRUE(caller->run_task(transfer_payload(get_transport(), is_write, 128 * kKiB))) << is_write;
    EXPECT_FALSE(caller->run_task(transfer_payload(get_transport(), is_write, kKiB))) << is_write;
  }
}

}  // namespace
}  // namespace fhv
