// Parses the input as each hello of TLS, and as the peer's records in a handshake of each role.

#include "base/log.h"
#include "fuzz/input_stream.h"
#include "io/event_loop.h"
#include "rpc/tls_hello.h"
#include "rpc/tls_stream.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static fhv::EventLoop loop;
  static const fhv::Block256 key = fhv::draw_secret();
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  if (const auto hello = fhv::tls::parse_client_hello(input))
    FHV_CHECK(hello->binders_size < size && input.substr(size - hello->binders_size).contains(hello->binder));
  if (const auto public_key = fhv::tls::parse_server_hello(input)) FHV_CHECK(input.contains(*public_key));
  for (const fhv::TlsRole role : {fhv::TlsRole::client, fhv::TlsRole::server}) {
    fhv::InputStream stream(data, size);
    FHV_CHECK(!loop.run(create_shared_key_tls_stream(stream, role, key)->complete_handshake()));
  }
  return 0;
}
