#include "rpc/tls_records.h"

#include <openssl/crypto.h>

#include <algorithm>

namespace fhv {
namespace {

using namespace std::string_view_literals;

constexpr std::uint8_t kAlertType = 21, kHandshakeType = 22, kApplicationDataType = 23;
// Every protected record starts with the type of application data and the version of TLS 1.2. Its length follows.
constexpr std::string_view kHeaderPrefix = "\x17\x03\x03";
constexpr std::size_t kHeaderSize = 5;
constexpr std::size_t kMaxContentSize = 16 * kKiB;
constexpr std::size_t kRecordOverhead = kHeaderSize + 1 + AesGcm::kTagSize;
constexpr std::size_t kMaxRecordSize = kMaxContentSize + kRecordOverhead;

constexpr std::string_view kKeyUpdate = "\x18\0\0\x01\0"sv;
constexpr std::string_view kRequestingKeyUpdate = "\x18\0\0\x01\x01"sv;
constexpr char kCloseNotify = 0;

// The content of one system call. It stays in the L2 cache between the cipher and the kernel's copy.
constexpr std::size_t kBatchSize = 256 * kKiB;

// HKDF-Expand-Label with an empty context, for at most 32 bytes. The zero byte that compute_mac inserts is the length
// of the context, and the message is HKDF's block counter.
template <typename Output>
Output expand_secret(const Block256& secret, std::string_view label) {
  Output output;
  const std::string full_label = fmt::format("tls13 {}", label);
  const std::string prefix{'\0', static_cast<char>(output.size()), static_cast<char>(full_label.size())};
  std::copy_n(compute_mac(secret, prefix + full_label, "\x01").begin(), output.size(), output.begin());
  return output;
}

// Returns SIZE_MAX while the header is incomplete.
std::size_t get_record_size(std::string_view input) {
  if (input.size() < kHeaderSize) return SIZE_MAX;
  return kHeaderSize + (static_cast<std::uint8_t>(input[3]) << 8 | static_cast<std::uint8_t>(input[4]));
}

// Shared by the connections of a thread, each of which has copied its bytes out before it suspends.
std::span<char> get_ciphertext_buffer() {
  thread_local const Bytes buffer = Bytes::allocate(kBatchSize + 2 * kMaxRecordSize);
  return {buffer.mutable_data(), buffer.size()};
}

}  // namespace

TlsTrafficKey::~TlsTrafficKey() { OPENSSL_cleanse(secret_.data(), secret_.size()); }

std::size_t TlsTrafficKey::seal_record(char* record, std::size_t content_size, std::uint8_t content_type) {
  const std::size_t length = content_size + 1 + AesGcm::kTagSize;
  std::ranges::copy(kHeaderPrefix, record);
  record[3] = static_cast<char>(length >> 8);
  record[4] = static_cast<char>(length);
  char* content = record + kHeaderSize;
  content[content_size] = static_cast<char>(content_type);
  cipher_->encrypt(take_nonce(), {record, kHeaderSize}, {content, content_size + 1}, content,
                   content + content_size + 1);
  return kHeaderSize + length;
}

bool TlsTrafficKey::open_record(std::string_view record, char* output) {
  const std::string_view ciphertext = record.substr(kHeaderSize, record.size() - kHeaderSize - AesGcm::kTagSize);
  return cipher_->decrypt(take_nonce(), record.substr(0, kHeaderSize), ciphertext, output,
                          record.data() + record.size() - AesGcm::kTagSize);
}

void TlsTrafficKey::update_key() { install_secret(expand_secret<Block256>(secret_, "traffic upd")); }

void TlsTrafficKey::install_secret(const Block256& secret) {
  secret_ = secret;
  initialization_vector_ = expand_secret<AesGcm::Nonce>(secret, "iv");
  cipher_ = create_aes_gcm(expand_secret<AesGcm::Key>(secret, "key"));
  record_count_ = 0;
}

AesGcm::Nonce TlsTrafficKey::take_nonce() {
  AesGcm::Nonce nonce = initialization_vector_;
  for (std::size_t index = 0; index < sizeof record_count_; ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<std::uint8_t>(record_count_ >> 8 * index);
  }
  ++record_count_;
  return nonce;
}

Task<Result<std::size_t>> TlsRecordLayer::read_some(std::span<char> buffer) {
  const std::size_t expected_size = std::exchange(expected_size_, 0);
  std::size_t total = take_plaintext(buffer);
  while (total == 0 && !read_end_) {
    std::string_view input = ciphertext_.view();
    const bool has_record = std::min(get_record_size(input), kMaxRecordSize) <= input.size();
    if (!has_record) {
      // Ciphertext beyond what `buffer` holds would have to be copied out again.
      const std::span<char> received = get_ciphertext_buffer();
      stream_.expect_input(expected_size - std::min(expected_size, input.size()));
      const Result<std::size_t> count = co_await stream_.read_some(
          received.subspan(input.size(), std::min(buffer.size(), kBatchSize) + kMaxRecordSize));
      if (!count || *count == 0) co_return count;
      std::copy_n(input.data(), input.size(), received.data());
      input = {received.data(), input.size() + *count};
    }
    total = open_records(input, buffer);
    ciphertext_ = has_record ? ciphertext_.slice(ciphertext_.size() - input.size()) : Bytes::copy_from(input);
  }
  if (total == 0 && !*read_end_) co_return std::unexpected(read_end_->error());
  co_return total;
}

std::size_t TlsRecordLayer::take_plaintext(std::span<char> buffer) {
  const std::size_t count = std::min(plaintext_.size(), buffer.size());
  std::copy_n(plaintext_.data(), count, buffer.data());
  plaintext_.remove_prefix(count);
  return count;
}

// Consumes whole records until `buffer` is full, and returns the count of bytes stored. Unless reads have ended, what
// remains of `input` starts with a valid header or a part of one.
std::size_t TlsRecordLayer::open_records(std::string_view& input, std::span<char> buffer) {
  std::size_t total = 0;
  while (input.size() >= kHeaderSize && !read_end_) {
    const std::size_t record_size = get_record_size(input);
    if (!input.starts_with(kHeaderPrefix) || record_size < kRecordOverhead || record_size > kMaxRecordSize) {
      fail_reads(fmt::format("invalid header of a record of {} bytes", record_size));
    }
    if (read_end_ || record_size > input.size() || total == buffer.size()) break;
    const std::string_view record = input.substr(0, record_size);
    input.remove_prefix(record_size);
    const std::size_t decrypted_size = record_size - kHeaderSize - AesGcm::kTagSize;
    if (decrypted_size <= buffer.size() - total) {
      total += open_record(record, buffer.data() + total).size();
    } else {
      const Bytes decrypted = Bytes::allocate(decrypted_size);
      plaintext_ = decrypted.slice(0, open_record(record, decrypted.mutable_data()).size());
      total += take_plaintext(buffer.subspan(total));
    }
  }
  return total;
}

// Returns the application data, which starts at `output`. It is empty for other records, and after an error.
std::string_view TlsRecordLayer::open_record(std::string_view record, char* output) {
  if (!receive_key_.open_record(record, output)) {
    fail_reads("a record failed authentication");
    return {};
  }
  std::string_view content(output, record.size() - kHeaderSize - AesGcm::kTagSize);
  const std::size_t type_offset = content.find_last_not_of('\0');  // Zeros after the type are padding.
  const std::uint8_t type = type_offset == std::string_view::npos ? 0 : content[type_offset];
  content = content.substr(0, type_offset);
  if (type == kHandshakeType && !content.empty()) {
    handle_handshake_bytes(content);
  } else if (type == kApplicationDataType && partial_key_update_.empty()) {
    return content;
  } else if (type != kAlertType || content.size() != 2) {
    fail_reads(fmt::format("unexpected record of type {}", type));
  } else if (content[1] == kCloseNotify) {
    read_end_ = Status{};
  } else {
    fail_reads(fmt::format("the peer sent alert {}", static_cast<std::uint8_t>(content[1])));
  }
  return {};
}

// Nodes issue no session tickets, so KeyUpdate is the only message. It may be fragmented, but ends with its record.
void TlsRecordLayer::handle_handshake_bytes(std::string_view bytes) {
  partial_key_update_ += bytes;
  if (partial_key_update_.size() < kKeyUpdate.size()) return;
  const std::string message = std::exchange(partial_key_update_, {});
  if (message != kKeyUpdate && message != kRequestingKeyUpdate) {
    return fail_reads(fmt::format("unexpected handshake message of type {}", static_cast<std::uint8_t>(message[0])));
  }
  receive_key_.update_key();
  is_key_update_requested_ |= message == kRequestingKeyUpdate;
}

void TlsRecordLayer::fail_reads(std::string_view cause) {
  read_end_ = Status(make_error(ErrorCode::io_error, "TLS read: {}", cause));
}

Task<Status> TlsRecordLayer::write_all(ByteChain chain) {
  std::span<Bytes> remaining = chain;
  for (std::size_t remaining_size = get_total_size(chain); remaining_size > 0;) {
    // A short rest joins the last batch, which saves a system call and a packet.
    const std::size_t content_size = remaining_size <= kBatchSize + kBatchSize / 2 ? remaining_size : kBatchSize;
    remaining_size -= content_size;
    if (Status status = co_await stream_.write_all({seal_records(remaining, content_size)}); !status) co_return status;
  }
  co_return Status{};
}

// Consumes `content_size` bytes from the front of `chain`. Small elements share a record.
Bytes TlsRecordLayer::seal_records(std::span<Bytes>& chain, std::size_t content_size) {
  const std::size_t record_count = (content_size + kMaxContentSize - 1) / kMaxContentSize;
  const Bytes batch = Bytes::allocate(content_size + kKeyUpdate.size() + (record_count + 1) * kRecordOverhead);
  char* record = batch.mutable_data();
  if (std::exchange(is_key_update_requested_, false) ||
      send_key_.get_record_count() + record_count >= records_per_key_) {
    std::ranges::copy(kKeyUpdate, record + kHeaderSize);
    record += send_key_.seal_record(record, kKeyUpdate.size(), kHandshakeType);
    send_key_.update_key();
  }
  std::size_t consumed_size = 0;  // Of chain.front().
  while (content_size > 0) {
    const std::size_t size = std::min(content_size, kMaxContentSize);
    for (std::size_t filled_size = 0; filled_size < size;) {
      const std::string_view part = chain.front().view().substr(consumed_size, size - filled_size);
      // With libstdc++ 12, ranges::copy of constant characters is a loop instead of memmove.
      std::copy_n(part.data(), part.size(), record + kHeaderSize + filled_size);
      filled_size += part.size();
      consumed_size += part.size();
      if (consumed_size < chain.front().size()) continue;
      chain.front() = {};
      chain = chain.subspan(1);
      consumed_size = 0;
    }
    record += send_key_.seal_record(record, size, kApplicationDataType);
    content_size -= size;
  }
  if (consumed_size > 0) chain.front() = chain.front().slice(consumed_size);
  return batch.slice(0, record - batch.data());
}

}  // namespace fhv
