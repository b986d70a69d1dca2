#include "gateway/s3/form_reader.h"

#include <cstring>

#include "gateway/s3/text.h"

namespace fhv::s3 {
namespace {

constexpr std::size_t kMaxFieldsSize = 64 * kKiB;  // Before the file, and after it.
constexpr std::size_t kMaxFieldCount = 256;
constexpr std::size_t kMaxBoundarySize = 70;
constexpr std::size_t kFieldReadSize = 4 * kKiB;

// Returns a parameter of a header such as `form-data; name="key"`. Browsers escape a quote as %22, and no backslash.
std::optional<std::string_view> find_header_parameter(std::string_view header, std::string_view name) {
  for (take_token(header, ';'); !header.empty();) {
    const std::string found_name = convert_to_lower_case(trim_spaces(take_token(header, '=')));
    const bool is_quoted = header.starts_with('"');
    if (is_quoted) header.remove_prefix(1);
    const std::string_view value = is_quoted ? take_token(header, '"') : trim_spaces(take_token(header, ';'));
    if (found_name == name) return value;
    if (is_quoted) take_token(header, ';');
  }
  return std::nullopt;
}

std::string_view find_disposition(std::string_view headers) {
  while (!headers.empty()) {
    std::string_view line = take_token(headers, '\n');
    if (line.ends_with('\r')) line.remove_suffix(1);
    if (convert_to_lower_case(take_token(line, ':')) == "content-disposition") return line;
  }
  return {};
}

// Faster than std::string::find on text with many line ends.
std::size_t find_text(std::string_view text, std::string_view pattern) {
  const void* found = memmem(text.data(), text.size(), pattern.data(), pattern.size());
  return found == nullptr ? std::string_view::npos : static_cast<const char*>(found) - text.data();
}

std::unexpected<S3Error> reject_large_file(std::uint64_t maximum) {
  return make_s3_error(kEntityTooLarge, "The file exceeds the maximum of {} bytes.", maximum);
}

}  // namespace

Task<S3Status> FormReader::fill_buffer(std::size_t size) {
  while (buffer_.size() < size && unread_size_ != 0) {
    FHV_TRY_VALUE(co_return, chunk, co_await body_.read_chunk(size - buffer_.size()));
    unread_size_ -= chunk.size();
    buffer_ += chunk.view();
  }
  co_return S3Status();
}

Task<S3Result<std::string>> FormReader::take_text(std::string_view separator) {
  while (true) {
    const std::size_t size = find_text(buffer_, separator);
    if (fields_size_ + std::min(size, buffer_.size()) > kMaxFieldsSize)
      co_return make_s3_error(kMalformedPostRequest, "The fields before the file exceed {} bytes.", kMaxFieldsSize);
    if (size != std::string::npos) {
      std::string text = buffer_.substr(0, size);
      buffer_.erase(0, size + separator.size());
      fields_size_ += size + separator.size();
      co_return text;
    }
    if (unread_size_ == 0) co_return make_s3_error(kInvalidArgument, "The form has no field named 'file'.");
    FHV_TRY(co_return, co_await fill_buffer(buffer_.size() + kFieldReadSize));
  }
}

Task<S3Result<FormReader::Fields>> FormReader::read_fields(std::string_view content_type) {
  const std::string_view boundary = find_header_parameter(content_type, "boundary").value_or("");
  if (!convert_to_lower_case(content_type).starts_with("multipart/form-data") || boundary.empty() ||
      boundary.size() > kMaxBoundarySize) {
    co_return make_s3_error(kMalformedPostRequest,
                            "Content-Type must be multipart/form-data with a boundary, but is '{}'.", content_type);
  }
  delimiter_ = fmt::format("\r\n--{}", boundary);
  FHV_TRY(co_return, co_await take_text(delimiter_));
  for (Fields fields; fields.values.size() < kMaxFieldCount;) {
    FHV_TRY_VALUE(co_return, headers, co_await take_text("\r\n\r\n"));
    const std::string_view disposition = find_disposition(headers);
    std::string name = convert_to_lower_case(find_header_parameter(disposition, "name").value_or(""));
    if (name.empty()) co_return make_s3_error(kMalformedPostRequest, "A part of the form has no name.");
    if (name == "file") {
      const std::string_view path = find_header_parameter(disposition, "filename").value_or("");
      fields.file_name = path.substr(path.find_last_of("/\\") + 1);
      co_return fields;
    }
    if (std::ranges::count(fields.values, name, &HttpHeader::name) != 0)
      co_return make_s3_error(kInvalidArgument, "The form has the field '{}' twice.", name);
    FHV_TRY_VALUE(co_return, value, co_await take_text(delimiter_));
    fields.values.push_back({std::move(name), std::move(value)});
  }
  co_return make_s3_error(kMalformedPostRequest, "The form has more than {} fields.", kMaxFieldCount);
}

S3Result<std::uint64_t> FormReader::start_file(SizeRange range, BodyFormat format) {
  range_ = range;
  format_ = std::move(format);
  const std::uint64_t rest_size = buffer_.size() + unread_size_;
  const std::uint64_t size_bound = rest_size - std::min<std::uint64_t>(rest_size, delimiter_.size());
  if (size_bound > range.maximum + kMaxFieldsSize) return reject_large_file(range.maximum);
  return std::min(size_bound, range.maximum);
}

Task<S3Result<Bytes>> FormReader::read_chunk(std::size_t max_length) {
  FHV_TRY(co_return, co_await fill_buffer(max_length + delimiter_.size()));
  const std::size_t end = find_text(buffer_, delimiter_);
  if (end == std::string::npos && unread_size_ == 0 && buffer_.size() < max_length + delimiter_.size())
    co_return make_s3_error(kMalformedPostRequest, "The form ends within its file.");
  const std::size_t size = std::min(end, max_length);
  file_size_ += size;
  if (file_size_ > range_.maximum) co_return reject_large_file(range_.maximum);
  if (size == 0) FHV_TRY(co_return, co_await finish_file());
  Bytes chunk = Bytes::copy_from(std::string_view(buffer_).substr(0, size));
  buffer_.erase(0, size);
  co_return chunk;
}

Task<S3Status> FormReader::finish_file() {
  if (file_size_ < range_.minimum)
    co_return make_s3_error(kEntityTooSmall, "The file has {} bytes; the minimum is {}.", file_size_, range_.minimum);
  if (buffer_.size() + unread_size_ > delimiter_.size() + kMaxFieldsSize)
    co_return make_s3_error(kMalformedPostRequest, "The fields after the file exceed {} bytes.", kMaxFieldsSize);
  FHV_TRY(co_return, co_await fill_buffer(buffer_.size() + unread_size_));
  if (!buffer_.contains(delimiter_ + "--"))
    co_return make_s3_error(kMalformedPostRequest, "The form has no final boundary.");
  // Other fields are ignored there, as in Amazon S3. That would lose a second file.
  for (std::string_view rest = buffer_; rest.contains(delimiter_);) {
    rest.remove_prefix(rest.find(delimiter_) + delimiter_.size());
    const auto name = find_header_parameter(find_disposition(rest.substr(0, rest.find("\r\n\r\n"))), "name");
    if (convert_to_lower_case(name.value_or("")) == "file")
      co_return make_s3_error(kInvalidArgument, "The form has more than one file.");
  }
  co_return S3Status();
}

}  // namespace fhv::s3
