#include "simulation/cell_access.h"

#include <sys/stat.h>

#include "base/codec.h"
#include "base/try.h"
#include "client/bucket_client.h"
#include "simulation/sharding.h"
#include "volume/block/commands.h"
#include "volume/file/commands.h"

namespace fhv::simulation {
namespace {

using Type = RegisterOperation::Type;
using CellResults = Result<std::vector<std::uint64_t>>;

std::shared_ptr<VolumeClient> borrow_volume(VolumeClient& volume) { return {std::shared_ptr<void>(), &volume}; }

Task<Result<Bytes>> read_range(VolumeClient& volume, block::DiskClient* disk, block::Read range) {
  if (!may_have_shards(volume.get_configuration().properties)) {
    FHV_TRY_VALUE(co_return, reply, co_await volume.execute({encode(block::Command(range))}));
    co_return reply.data.at(0);
  }
  if (disk != nullptr) co_return co_await disk->read_range(range.offset, range.length);
  FHV_TRY_VALUE(co_return, opened, co_await block::DiskClient::open_disk(borrow_volume(volume), ""));
  co_return co_await opened->read_range(range.offset, range.length);
}

Task<CellResults> read_blocks(VolumeClient& volume, const CellRequest& request) {
  const std::size_t size = request.cell_size;
  FHV_TRY_VALUE(co_return, data,
                co_await read_range(volume, request.disk, {request.first_cell * size, request.cell_count * size}));
  std::vector<std::uint64_t> results(request.cell_count);
  for (std::size_t index = 0; index < results.size(); ++index) {
    results[index] = decode_cell(data.slice(index * size, size), request.first_cell + index, size);
  }
  co_return results;
}

Task<CellResults> write_blocks(VolumeClient& volume, CellRequest request) {
  std::unique_ptr<block::DiskClient> own_disk;
  if (request.disk == nullptr) {
    FHV_TRY_VALUE(co_return, opened, co_await open_shared_disk(volume));
    own_disk = std::move(opened);
    request.disk = own_disk.get();
  }
  const std::size_t size = request.cell_size;
  ByteChain cells;
  for (std::size_t index = 0; index < request.cell_count; ++index) {
    cells.push_back(encode_cell(request.operation.value, request.first_cell + index, size));
  }
  const std::uint64_t offset = request.first_cell * size;
  FHV_TRY(co_return,
          co_await (request.operation.value == 0 ? request.disk->zero_range(offset, request.cell_count * size)
                                                 : request.disk->write_range(offset, Bytes::concatenate(cells))));
  co_return std::vector<std::uint64_t>(request.cell_count);
}

Task<CellResults> access_object(VolumeClient& volume, const CellRequest& request) {
  const RegisterOperation& operation = request.operation;
  const std::string key = get_object_key(request.first_cell);
  if (operation.type == Type::read) {
    const auto reply = co_await bucket::execute_operation(volume, bucket::GetObject{key});
    if (!reply) co_return std::unexpected(reply.error());
    const bool is_absent = reply->outcome == bucket::Outcome::no_such_object;
    co_return std::vector{is_absent ? 0 : decode_cell(reply->data, request.first_cell, request.cell_size)};
  }
  if (operation.value == 0) {
    const auto reply =
        co_await bucket::execute_operation(volume, bucket::DeleteObjects{{key}}, {}, {}, request.connection);
    co_return reply ? CellResults(std::vector{0UL}) : std::unexpected(reply.error());
  }
  const auto reply = co_await bucket::execute_operation(
      volume, make_put(key, operation), encode_cell(operation.value, request.first_cell, request.cell_size), {},
      request.connection);
  if (!reply) co_return std::unexpected(reply.error());
  co_return std::vector<std::uint64_t>{reply->outcome == bucket::Outcome::ok};
}

// FileClient would reduce the error codes, which the history needs, to errno values.
template <typename Command>
Task<Result<file::FileResponse<typename Command::Reply>>> run_file_command(VolumeClient& volume, Command command,
                                                                           Bytes data = {},
                                                                           CallerConnection* connection = nullptr) {
  const Result<IoReply> reply = co_await volume.execute(
      {encode(file::FileRequest{.command = std::move(command)}), data, Command::kIsMutation, {}, connection});
  if (!reply) co_return std::unexpected(reply.error());
  co_return decode<file::FileResponse<typename Command::Reply>>(reply->result);
}

Task<CellResults> access_file(VolumeClient& volume, const CellRequest& request) {
  const file::EntryName entry{file::kRootInode, fmt::format("file{}", request.first_cell)};
  auto found = co_await run_file_command(volume, file::Lookup{entry});
  if (found && request.operation.type == Type::read) {
    co_return std::vector{found->reply ? found->reply->attributes.size / request.cell_size : 0};
  }
  if (found && !found->reply) {
    found = co_await run_file_command(volume, file::Create{.entry = entry, .mode = S_IFREG, .existing_file_access = 0});
  }
  if (!found && !is_outcome_unknown(found.error().code)) co_return std::unexpected(found.error());
  if (!found || !found->reply) co_return make_error(ErrorCode::unreachable, "the append was not sent");
  const auto written =
      co_await run_file_command(volume, file::Write{found->reply->attributes.inode},
                                encode_cell(request.operation.value, 0, request.cell_size), request.connection);
  if (!written) co_return std::unexpected(written.error());
  if (written->error_number == ENOSPC) co_return make_error(ErrorCode::no_space, "the append failed with ENOSPC");
  co_return std::vector{written->reply ? written->reply->size / request.cell_size : kMalformedValue};
}

}  // namespace

std::uint64_t decode_cell(const Bytes& bytes, std::size_t cell, std::size_t cell_size) {
  if (bytes.size() != cell_size) return kMalformedValue;
  std::uint64_t value = 0;
  std::memcpy(&value, bytes.data(), sizeof value);
  return bytes == encode_cell(value, cell, cell_size) ? value : kMalformedValue;
}

Bytes encode_cell(std::uint64_t value, std::size_t cell, std::size_t cell_size) {
  std::vector<std::uint64_t> words(cell_size / sizeof value, value * (cell + 1));
  words.front() = value;
  return Bytes::copy_from({reinterpret_cast<const char*>(words.data()), cell_size});
}

bucket::PutObject make_put(std::string key, const RegisterOperation& operation) {
  bucket::PutObject put{std::move(key), {.etag = fmt::to_string(operation.value)}};
  if (operation.type == Type::compare_and_set) {
    put.condition.requires_absence = operation.expected_value == 0;
    if (operation.expected_value != 0) put.condition.if_match = fmt::to_string(operation.expected_value);
  }
  return put;
}

Task<Result<std::unique_ptr<block::DiskClient>>> open_shared_disk(VolumeClient& volume) {
  while (true) {
    FHV_TRY_VALUE(co_return, disk, co_await block::DiskClient::open_disk(borrow_volume(volume), ""));
    if (disk->is_writable()) co_return std::move(disk);
    FHV_TRY(co_return, co_await disk->take_volume());
  }
}

Task<CellResults> access_cells(VolumeClient& volume, CellRequest request) {
  const VolumeKind kind = volume.get_configuration().properties.kind;
  if (kind == VolumeKind::block) {
    co_return co_await (request.operation.type == Type::read ? read_blocks(volume, request)
                                                             : write_blocks(volume, request));
  }
  co_return co_await (kind == VolumeKind::bucket ? access_object(volume, request) : access_file(volume, request));
}

}  // namespace fhv::simulation
