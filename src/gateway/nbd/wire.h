#pragma once

// The constants and the byte order of the NBD protocol (doc/proto.md of github.com/NetworkBlockDevice/nbd).

#include <bit>
#include <cstring>
#include <string>
#include <string_view>
#include <utility>

#include "base/bytes.h"

namespace fhv::nbd {

inline constexpr std::uint64_t kInitialMagic = 0x4e42444d41474943;  // "NBDMAGIC"
inline constexpr std::uint64_t kOptionMagic = 0x49484156454f5054;   // "IHAVEOPT"
inline constexpr std::uint64_t kOptionReplyMagic = 0x3e889045565a9;
inline constexpr std::uint32_t kRequestMagic = 0x25609513;
inline constexpr std::uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr std::uint32_t kStructuredReplyMagic = 0x668e33ef;

inline constexpr std::size_t kOptionHeaderSize = 16, kRequestHeaderSize = 28, kExportPaddingSize = 124;
inline constexpr std::size_t kMaxStringLength = 4096;

// Handshake flags.
inline constexpr std::uint16_t kFixedNewstyle = 1 << 0, kNoZeroes = 1 << 1;
// Transmission flags.
inline constexpr std::uint16_t kHasFlags = 1 << 0, kReadOnly = 1 << 1, kSendFlush = 1 << 2, kSendFua = 1 << 3,
                               kSendTrim = 1 << 5, kSendWriteZeroes = 1 << 6, kSendDontFragment = 1 << 7,
                               kCanMultiConn = 1 << 8, kSendFastZero = 1 << 11;
// Command flags.
inline constexpr std::uint16_t kFua = 1 << 0, kNoHole = 1 << 1, kDontFragment = 1 << 2, kRequestOne = 1 << 3,
                               kFastZero = 1 << 4;
inline constexpr std::uint16_t kChunkDone = 1 << 0;

inline constexpr std::string_view kAllocationContext = "base:allocation";
inline constexpr std::uint32_t kStateHole = 1 << 0, kStateZero = 1 << 1;
// From docs/interop/nbd.txt of QEMU. The name of a bitmap follows the prefix.
inline constexpr std::string_view kDirtyBitmapPrefix = "qemu:dirty-bitmap:";
inline constexpr std::uint32_t kStateDirty = 1 << 0;

enum class Option : std::uint32_t {
  export_name = 1,
  abort = 2,
  list = 3,
  info = 6,
  go = 7,
  structured_reply = 8,
  list_meta_context = 9,
  set_meta_context = 10,
};

enum class OptionReply : std::uint32_t {
  ack = 1,
  server = 2,
  info = 3,
  meta_context = 4,
  error_unsupported = 0x80000001,
  error_policy = 0x80000002,
  error_invalid = 0x80000003,
  error_unknown = 0x80000006,
  error_shutdown = 0x80000007,
};

enum class InfoType : std::uint16_t { export_size = 0, block_size = 3 };
enum class CommandType : std::uint16_t { read, write, disconnect, flush, trim, cache, write_zeroes, block_status };
enum class ChunkType : std::uint16_t { none = 0, offset_data = 1, block_status = 5, error = 0x8001 };
enum class ErrorValue : std::uint32_t { none = 0, not_permitted = 1, io = 5, invalid = 22, no_space = 28 };

// Appends integers and enumerators in network byte order and in the width of their types, and strings as they are.
template <typename... Fields>
void append_fields(std::string& output, const Fields&... fields) {
  const auto append_field = [&output]<typename Field>(const Field& field) {
    if constexpr (std::is_enum_v<Field>) {
      append_fields(output, std::to_underlying(field));
    } else if constexpr (std::is_integral_v<Field>) {
      static_assert(std::endian::native == std::endian::little);
      const Field swapped = std::byteswap(field);
      output.append(reinterpret_cast<const char*>(&swapped), sizeof swapped);
    } else {
      output.append(field);
    }
  };
  (append_field(fields), ...);
}

template <typename... Fields>
std::string pack_fields(const Fields&... fields) {
  std::string output;
  append_fields(output, fields...);
  return output;
}

// Reads untrusted fields in network byte order. Past the end of the input it returns zeros and records the failure.
class FieldReader {
 public:
  explicit FieldReader(std::string_view input) : input_(input) {}

  template <typename Integer>
  Integer read_integer() {
    Integer value = 0;
    if (const std::string_view bytes = take_bytes(sizeof value); !bytes.empty())
      std::memcpy(&value, &bytes[0], sizeof value);
    return std::byteswap(value);
  }
  // Reads a string that follows its 32-bit length.
  std::string_view read_string() {
    const auto length = read_integer<std::uint32_t>();
    has_failed_ |= length > kMaxStringLength;
    return take_bytes(length);
  }
  std::string_view take_bytes(std::size_t length) {
    has_failed_ |= length > input_.size();
    if (has_failed_) return {};
    return std::exchange(input_, input_.substr(length)).substr(0, length);
  }
  bool has_failed() const { return has_failed_; }
  bool is_complete() const { return !has_failed_ && input_.empty(); }

 private:
  std::string_view input_;
  bool has_failed_ = false;
};

}  // namespace fhv::nbd
