#pragma once

#include <array>

#include "rpc/tls_stream.h"

namespace fhv {

// A server's certificate and key, which it loads again after a renewal.
class CertificateFiles {
 public:
  // With empty paths, the context is null.
  CertificateFiles(std::filesystem::path certificate_file, std::filesystem::path key_file)
      : certificate_file_(std::move(certificate_file)), key_file_(std::move(key_file)) {}

  Status load_context();
  // Reloads changed files. While they are invalid, as between the writes of the two, it returns the previous context.
  TlsContext get_context();

 private:
  using WriteTimes = std::array<std::filesystem::file_time_type, 2>;

  WriteTimes read_write_times() const;

  std::filesystem::path certificate_file_;
  std::filesystem::path key_file_;
  TlsContext context_;
  WriteTimes loaded_times_;
  WriteTimes reported_times_;  // Of the files whose failure was last logged.
  Instant next_check_time_;
};

}  // namespace fhv
