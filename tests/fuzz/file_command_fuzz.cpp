// Runs a sequence of file commands, well formed or not, and checks the tree's consistency afterwards.

#include <fuzzer/FuzzedDataProvider.h>
#include <sys/stat.h>

#include "support/local_file_tree.h"

namespace fhv::file {
namespace {

// Fills every field of a command, mostly with small values, so that commands refer to each other's files.
class CommandGenerator {
 public:
  explicit CommandGenerator(FuzzedDataProvider& input) : input_(input) {}

  template <typename T>
  void fill(T& value) {
    if constexpr (std::is_same_v<T, bool>) {
      value = input_.ConsumeBool();
    } else if constexpr (std::is_enum_v<T> || std::is_convertible_v<T, std::uint64_t>) {
      value = static_cast<T>(draw_number());
    } else {
      for_each_field(value, [this](auto& field) { this->fill(field); });
    }
  }
  void fill(std::string& text) {
    text = input_.PickValueInArray({"a", "b", "c", "d", "user.a", "trusted.a", "..", ""});
    if (text.empty()) text = input_.ConsumeRandomLengthString(300);
  }
  template <typename T>
  void fill(std::vector<T>& elements) {
    elements.resize(input_.ConsumeIntegralInRange(0, 2));
    for (T& element : elements) fill(element);
  }
  template <typename T>
  void fill(std::optional<T>& value) {
    if (input_.ConsumeBool()) fill(value.emplace());
  }
  template <std::size_t kIndex = 0>
  void fill_command(Command& command, std::size_t index) {
    if constexpr (kIndex < std::variant_size_v<Command>) {
      index == kIndex ? fill(command.emplace<kIndex>()) : fill_command<kIndex + 1>(command, index);
    }
  }

 private:
  std::uint64_t draw_number() {
    constexpr auto kValues = std::to_array<std::uint64_t>(
        {S_IFREG | 0666, S_IFDIR | 0777, S_IFLNK, 4095, 4097, 10'000, kMaxFileSize, ~0ULL});
    const std::size_t selector = input_.ConsumeIntegralInRange<std::size_t>(0, 16 + kValues.size());
    if (selector < 16) return selector;
    return selector - 16 < kValues.size() ? kValues[selector - 16] : input_.ConsumeIntegral<std::uint64_t>();
  }

  FuzzedDataProvider& input_;
};

IoCall generate_call(FuzzedDataProvider& input) {
  const auto index = input.ConsumeIntegralInRange<std::size_t>(0, std::variant_size_v<Command>);
  if (index == std::variant_size_v<Command>) {
    return {Bytes::copy_from(input.ConsumeRandomLengthString()), {}, input.ConsumeBool()};
  }
  FileRequest request;
  CommandGenerator generator(input);
  generator.fill_command(request.command, index);
  if (input.ConsumeBool()) generator.fill(request.caller.session);
  if (input.ConsumeBool()) generator.fill(request.caller);
  const bool is_mutation = std::visit([](const auto& command) { return command.kIsMutation; }, request.command);
  return {encode(request), Bytes::allocate_zeroed(input.ConsumeIntegralInRange(0, 5000)), is_mutation};
}

}  // namespace
}  // namespace fhv::file

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  fhv::file::LocalFileTree tree(64 * fhv::kKiB);
  while (input.remaining_bytes() > 0) {
    const auto reply = tree.execute_raw(fhv::file::generate_call(input));
    FHV_CHECK(reply || reply.error().code == fhv::ErrorCode::invalid_argument);
    tree.scheduler.advance_time(std::chrono::seconds(1));
  }
  tree.check_consistency();
  return 0;
}
