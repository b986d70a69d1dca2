#include "endpoint.h"
#include "gateway/nbd/wire.h"

namespace fhv::load {
namespace {

using namespace nbd;

class NbdEndpoint final : public PipelinedEndpoint {
 public:
  NbdEndpoint(const VolumeSpecification& volume, std::size_t segment_count)
      : volume_(volume), segment_count_(segment_count) {}

  Task<Status> connect_volume() override {
    constexpr std::size_t kGreetingSize = 18, kExportDescriptionSize = 10;
    if (Status status = co_await open_connection(volume_.address); !status) co_return status;
    writer_->enqueue(
        {Bytes::copy_from(pack_fields(std::uint32_t{kFixedNewstyle | kNoZeroes}, kOptionMagic, Option::export_name,
                                      static_cast<std::uint32_t>(volume_.name.size()), volume_.name))});
    const Result<Bytes> reply = co_await reader_->read_exactly(kGreetingSize + kExportDescriptionSize);
    if (!reply) co_return std::unexpected(reply.error());
    const auto disk_size = FieldReader(reply->view().substr(kGreetingSize)).read_integer<std::uint64_t>();
    segment_stride_ = disk_size / segment_count_ / kBlockSize * kBlockSize;
    if (segment_stride_ < kMaxSegmentSize) {
      co_return make_error(ErrorCode::no_space, "{} bytes are too few for {} segments", disk_size, segment_count_);
    }
    start_receiver();
    co_return Status{};
  }

  Task<Status> write_segment(std::size_t segment, std::size_t offset, Bytes data, bool) override {
    const Result<Bytes> reply = co_await send_command(CommandType::write, segment, offset, data.size(), data);
    co_return reply ? Status{} : std::unexpected(reply.error());
  }

  Task<Result<Bytes>> read_segment(std::size_t segment, std::size_t offset, std::size_t length) override {
    return send_command(CommandType::read, segment, offset, length, {});
  }

 private:
  // The cookie's second half is the length of the data that follows a successful reply.
  Task<Result<Bytes>> send_command(CommandType type, std::size_t segment, std::size_t offset, std::uint32_t length,
                                   Bytes data) {
    const std::uint32_t request_id = allocate_request_id();
    const bool is_read = type == CommandType::read;
    const std::string header = pack_fields(kRequestMagic, is_read ? std::uint16_t{0} : kFua, type, request_id,
                                           is_read ? length : 0, segment * segment_stride_ + offset, length);
    return exchange_request(request_id, {Bytes::copy_from(header), std::move(data)});
  }

  Task<Result<Reply>> receive_reply() override {
    constexpr std::size_t kReplyHeaderSize = 16;
    const Result<Bytes> header = co_await reader_->read_exactly(kReplyHeaderSize);
    if (!header) co_return std::unexpected(header.error());
    FieldReader fields(header->view());
    if (const auto magic = fields.read_integer<std::uint32_t>(); magic != kSimpleReplyMagic) {
      co_return make_error(ErrorCode::corrupt, "wrong NBD reply magic {:#x}", magic);
    }
    const auto error_value = fields.read_integer<std::uint32_t>();
    const auto request_id = fields.read_integer<std::uint32_t>();
    if (error_value != 0) co_return Reply{request_id, make_error(ErrorCode::io_error, "NBD error {}", error_value)};
    co_return Reply{request_id, co_await reader_->read_exactly(fields.read_integer<std::uint32_t>())};
  }

  const VolumeSpecification& volume_;
  const std::size_t segment_count_;
  std::uint64_t segment_stride_ = 0;
};

}  // namespace

std::unique_ptr<Endpoint> create_nbd_endpoint(const VolumeSpecification& volume, std::size_t segment_count) {
  return std::make_unique<NbdEndpoint>(volume, segment_count);
}

}  // namespace fhv::load
