// Builds a stream of TLS records from the input, alters it, and compares what the record layer reads with a model.

#include <fuzzer/FuzzedDataProvider.h>

#include "base/log.h"
#include "fuzz/input_stream.h"
#include "io/event_loop.h"
#include "rpc/tls_records.h"

namespace fhv {
namespace {

using namespace std::string_view_literals;

constexpr std::uint8_t kAlertType = 21, kHandshakeType = 22, kApplicationDataType = 23;
constexpr std::size_t kHeaderSize = 5;
constexpr std::size_t kMaxContentSize = 16 * kKiB;
constexpr std::size_t kMaxRecordCount = 40;
constexpr Block256 kSecret{1};

enum class Step : std::uint8_t {
  data,
  padded_data,
  key_update,
  arbitrary,
  altered,
  repeated,
  omitted,
  kMaxValue = omitted
};

// An authentic peer, followed by a network that alters, repeats or omits records.
class Sender {
 public:
  explicit Sender(FuzzedDataProvider& input) : input_(input) {
    // The first byte is InputStream's segment size.
    wire.push_back(input_.ConsumeIntegral<char>());
    for (std::size_t count = 0; count < kMaxRecordCount && input_.remaining_bytes() > 0; ++count) add_step();
  }

  std::string wire;
  std::string expected_content;  // That of the data records before the first invalid one.
  bool is_valid = true;          // No record is invalid.
  bool has_arbitrary_record = false;

 private:
  std::string seal_record(std::string_view content, std::uint8_t type, std::size_t padding_size = 0) {
    std::string record = std::string(kHeaderSize, '\0') + std::string(content) + static_cast<char>(type);
    record.resize(record.size() + padding_size + AesGcm::kTagSize);
    record.resize(key_.seal_record(record.data(), content.size() + padding_size, padding_size > 0 ? 0 : type));
    return record;
  }

  std::string draw_content() {
    std::string content(input_.ConsumeIntegralInRange<std::size_t>(0, kMaxContentSize), '\0');
    for (char& byte : content) byte = static_cast<char>(content_size_++ % 251);
    return content;
  }

  void add_data(bool is_padded) {
    const std::string content = draw_content();
    const std::size_t max_padding_size = is_padded ? kMaxContentSize - content.size() : 0;
    wire += seal_record(content, kApplicationDataType, input_.ConsumeIntegralInRange<std::size_t>(0, max_padding_size));
    if (is_valid) expected_content += content;
  }

  void add_key_update() {
    const std::string_view message = input_.ConsumeBool() ? "\x18\0\0\x01\x01"sv : "\x18\0\0\x01\0"sv;
    const auto first_size = input_.ConsumeIntegralInRange<std::size_t>(0, message.size() - 1);
    if (first_size > 0) wire += seal_record(message.substr(0, first_size), kHandshakeType);
    wire += seal_record(message.substr(first_size), kHandshakeType);
    key_.update_key();
  }

  void add_step() {
    const Step step = input_.ConsumeEnum<Step>();
    if (step == Step::data || step == Step::padded_data) return add_data(step == Step::padded_data);
    if (step == Step::key_update) return add_key_update();
    if (step == Step::arbitrary) {
      has_arbitrary_record = true;
      wire += seal_record(input_.ConsumeRandomLengthString(8), input_.ConsumeBool() ? kAlertType : kHandshakeType);
      return;
    }
    const std::string content = draw_content();
    std::string record = seal_record(content, kApplicationDataType);
    if (step == Step::altered) {
      record[input_.ConsumeIntegralInRange<std::size_t>(0, record.size() - 1)] ^=
          static_cast<char>(input_.ConsumeIntegralInRange(1, 255));
      wire += record;
    } else if (step == Step::repeated) {
      if (is_valid) expected_content += content;
      wire += record + record;
    }
    is_valid = false;
  }

  FuzzedDataProvider& input_;
  TlsTrafficKey key_{kSecret};
  std::size_t content_size_ = 0;
};

Task<> check_reads(const Sender& sender, std::size_t buffer_size, std::size_t cut_size) {
  InputStream stream(reinterpret_cast<const std::uint8_t*>(sender.wire.data()), sender.wire.size() - cut_size);
  TlsRecordLayer layer(stream, Block256{}, kSecret, {}, kTlsRecordsPerKey);
  std::vector<char> buffer(buffer_size);
  std::string content;
  Result<std::size_t> count;
  while ((count = co_await layer.read_some(buffer)).value_or(0) > 0) content.append(buffer.data(), *count);
  FHV_CHECK(sender.expected_content.starts_with(content));
  // The end is final.
  const Result<std::size_t> next = co_await layer.read_some(buffer);
  FHV_CHECK(next.value_or(0) == 0 && next.has_value() == count.has_value());
  if (sender.has_arbitrary_record || cut_size > 0) co_return;
  FHV_CHECK(content == sender.expected_content && (count || !sender.is_valid));
}

}  // namespace
}  // namespace fhv

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static fhv::EventLoop loop;
  FuzzedDataProvider input(data, size);
  const auto buffer_size =
      input.ConsumeIntegralInRange<std::size_t>(1, std::size_t{1} << input.ConsumeIntegralInRange(4, 19));
  const std::size_t cut_size = input.ConsumeBool() ? input.ConsumeIntegral<std::uint8_t>() : 0;
  const fhv::Sender sender(input);
  loop.run(fhv::check_reads(sender, buffer_size, std::min(cut_size, sender.wire.size() - 1)));
  return 0;
}
