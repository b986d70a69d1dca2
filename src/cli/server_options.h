#pragma once

// The options that several server commands share.

#include "cli/command.h"
#include "http/server.h"
#include "volume/file/export_rules.h"

namespace fhv {

inline const Parameter kTlsCertificateParameter{.name = "--tls-certificate",
                                                .help = "A PEM certificate chain; serve HTTPS instead of HTTP",
                                                .type = ValueType::path};
inline const Parameter kTlsKeyParameter{
    .name = "--tls-key", .help = "The PEM private key of --tls-certificate", .type = ValueType::path};

// `failure` completes "Retry refused requests for this long before".
Parameter make_retry_parameter(std::string_view failure);
Parameter make_threads_parameter(std::size_t max_default_count);

// Returns --threads, or else one per CPU up to `max_default_count`.
Result<std::size_t> get_thread_count(const Arguments& arguments, std::size_t max_default_count);
// Returns options with `address` and the files of the TLS parameters.
Result<HttpServerOptions> make_http_options(const Arguments& arguments, std::string address);
// Parses each value of the option `name` as ADDRESS[/PREFIX].
Result<std::vector<file::ExportRule>> parse_networks(const Arguments& arguments, const std::string& name);

}  // namespace fhv
