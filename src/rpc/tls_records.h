#pragma once

#include "io/stream.h"
#include "rpc/aes_gcm.h"
#include "rpc/crypto.h"

namespace fhv {

// RFC 8446, section 5.5, allows 2^24.5 records under one AES-GCM key.
inline constexpr std::uint64_t kTlsRecordsPerKey = 1 << 22;

// The record protection of one direction of TLS_AES_128_GCM_SHA256 (RFC 8446, sections 5.2, 5.3, 7.2 and 7.3).
class TlsTrafficKey {
 public:
  explicit TlsTrafficKey(const Block256& secret) { install_secret(secret); }
  ~TlsTrafficKey();

  // Encrypts `content_size` bytes that follow the space for the header at `record`, and appends the type and the tag.
  // Returns the size of the record.
  std::size_t seal_record(char* record, std::size_t content_size, std::uint8_t content_type);
  // Stores the content, its type and the padding at `output`. Returns false if the record is not authentic.
  [[nodiscard]] bool open_record(std::string_view record, char* output);
  // Derives the next secret, as after a KeyUpdate message.
  void update_key();
  std::uint64_t get_record_count() const { return record_count_; }

 private:
  void install_secret(const Block256& secret);
  AesGcm::Nonce take_nonce();

  Block256 secret_{};
  AesGcm::Nonce initialization_vector_{};
  std::uint64_t record_count_ = 0;
  std::unique_ptr<AesGcm> cipher_;
};

// The record layer of a TLS 1.3 connection after its handshake. Unlike OpenSSL's, it decrypts into the caller's buffer,
// moves many records per system call, and holds no buffer while it is idle. See journal/decisions/bulk-network-path.md.
class TlsRecordLayer {
 public:
  // `stream` must outlive it. The secrets are the first application traffic secrets, under which no record has been
  // processed yet. `read_ahead` holds the bytes that were read from `stream` after the handshake.
  TlsRecordLayer(Stream& stream, const Block256& send_secret, const Block256& receive_secret, Bytes read_ahead,
                 std::uint64_t records_per_key)
      : stream_(stream),
        send_key_(send_secret),
        receive_key_(receive_secret),
        records_per_key_(records_per_key),
        ciphertext_(std::move(read_ahead)) {}

  // As in Stream. After a read error, every further read fails.
  Task<Result<std::size_t>> read_some(std::span<char> buffer);
  Task<Status> write_all(ByteChain chain);
  void expect_input(std::size_t byte_count) { expected_size_ = byte_count; }

 private:
  std::size_t take_plaintext(std::span<char> buffer);
  std::size_t open_records(std::string_view& input, std::span<char> buffer);
  std::string_view open_record(std::string_view record, char* output);
  void handle_handshake_bytes(std::string_view bytes);
  void fail_reads(std::string_view cause);
  Bytes seal_records(std::span<Bytes>& chain, std::size_t content_size);

  Stream& stream_;
  TlsTrafficKey send_key_;
  TlsTrafficKey receive_key_;
  std::uint64_t records_per_key_;
  bool is_key_update_requested_ = false;
  Bytes ciphertext_;  // Received, and not yet decrypted.
  Bytes plaintext_;   // Decrypted, and not yet read.
  std::string partial_key_update_;
  std::size_t expected_size_ = 0;
  std::optional<Status> read_end_;  // Set by close_notify or an error.
};

}  // namespace fhv
