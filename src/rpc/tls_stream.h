#pragma once

#include <filesystem>

#include "rpc/tls_records.h"

struct ssl_ctx_st;

namespace fhv {

// Encrypts another stream, which must outlive it. The end of that stream is reported as the end of this one, with or
// without close_notify, so the protocol above must delimit its messages.
class TlsStream : public Stream {
 public:
  // Sends a client's first message without waiting for the answer. Optional.
  virtual Task<Status> start_handshake() = 0;
  virtual Task<Status> complete_handshake() = 0;
};

enum class TlsRole : std::uint8_t { client, server };

// TLS 1.3 in which both ends authenticate by `shared_key`, with an X25519 exchange for forward secrecy. It may be
// read and written only after complete_handshake has succeeded.
std::unique_ptr<TlsStream> create_shared_key_tls_stream(Stream& stream, TlsRole role, const Block256& shared_key,
                                                        std::uint64_t records_per_key = kTlsRecordsPerKey);

using TlsContext = std::shared_ptr<ssl_ctx_st>;

// For a server of TLS 1.2 and 1.3 that presents a certificate chain. Both files are PEM.
Result<TlsContext> load_tls_server_context(const std::filesystem::path& certificate_file,
                                           const std::filesystem::path& key_file);
std::unique_ptr<TlsStream> create_tls_server_stream(Stream& stream, const TlsContext& context);

}  // namespace fhv
