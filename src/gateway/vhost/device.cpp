#include "gateway/vhost/device.h"

#include <fcntl.h>
#include <linux/virtio_config.h>

#include <map>

#define VIRTIO_RING_NO_LEGACY
#include <linux/virtio_ring.h>

#include "base/log.h"
#include "base/metrics.h"
#include "base/try.h"
#include "gateway/vhost/control_channel.h"
#include "gateway/vhost/queue_server.h"
#include "gateway/vhost/socket_holder.h"

namespace fhv::vhost {
namespace {

constexpr std::uint64_t kLogAll = 1ULL << 26, kHasProtocolFeatures = 1ULL << 30;
constexpr std::uint64_t kEventIndex = 1ULL << VIRTIO_RING_F_EVENT_IDX;
constexpr std::uint64_t kTransportFeatures =
    kLogAll | kHasProtocolFeatures | kEventIndex | 1ULL << VIRTIO_RING_F_INDIRECT_DESC | 1ULL << VIRTIO_F_VERSION_1;
constexpr std::uint64_t kMultipleQueues = 1 << 0, kSharedLog = 1 << 1, kAcknowledgements = 1 << 3,
                        kBackEndChannel = 1 << 5, kConfiguration = 1 << 9;
constexpr std::uint64_t kProtocolFeatures =
    kMultipleQueues | kSharedLog | kAcknowledgements | kBackEndChannel | kConfiguration;
constexpr std::uint64_t kQueueIndexMask = 0xff, kHasNoDescriptor = 0x100;
static_assert(kQueueIndexMask + 1 == kMaxQueueCount);
constexpr std::size_t kMaxConfigurationSize = 256;
constexpr Duration kGrowthPollInterval = 500ms;

struct QueueState {
  std::uint32_t index, value;
};
struct QueueAddresses {
  std::uint32_t index, flags;
  std::uint64_t descriptor_address, used_address, available_address, log_address;
};
struct RegionDescription {
  std::uint64_t guest_address, size, front_end_address, file_offset;
};
struct FileRange {
  std::uint64_t size, offset;
};
struct ConfigurationRange {
  std::uint32_t offset, size, flags;
};

// A front end could otherwise block the thread with a full pipe.
Result<UniqueDescriptor> take_event_descriptor(ControlMessage& message) {
  FHV_TRY_VALUE(return, descriptor, message.take_descriptor());
  if (::fcntl(descriptor.get(), F_SETFL, O_NONBLOCK) != 0) return make_system_error(errno, "configure an eventfd");
  std::error_code ignored_error;
  const std::string type =
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor.get()), ignored_error);
  if (type == "anon_inode:[eventfd]") return std::move(descriptor);
  return make_error(ErrorCode::invalid_argument, "message {} has {:?} instead of an eventfd",
                    std::to_underlying(message.type), type);
}

class Device {
 public:
  Device(nbd::DiskAccess& disk, ControlChannel& channel, std::string journal_prefix)
      : channel_(channel), journal_prefix_(std::move(journal_prefix)), resources_{disk} {}

  // Succeeds if the front end has closed the socket with no request in progress, and so will not reconnect.
  Task<Status> serve_front_end() {
    TaskScope scope;
    scope.spawn(announce_growth());
    while (true) {
      FHV_TRY_VALUE(co_return, message, co_await channel_.receive_message());
      if (!message && resources_.request_count == 0) {
        for (const auto& [index, queue] : queues_) {
          if (queue.server) queue.server->remove_journal();
        }
        co_return Status();
      }
      if (!message) co_return make_error(ErrorCode::io_error, "the front end has closed the socket during a request");
      last_message_time_ = Instant::max();
      if (message->type == MessageType::get_queue_base) FHV_TRY(co_return, co_await drain_queue(*message));
      const bool was_logging = is_logging();
      FHV_TRY_VALUE(co_return, reply, handle_message(*message));
      if (is_logging() && !was_logging) co_await wait_for_inherited_requests();
      if (!reply && message->needs_acknowledgement) reply = make_reply(std::uint64_t{0});
      if (reply) FHV_TRY(co_return, channel_.send_reply(message->type, *reply));
      last_message_time_ = get_time();
    }
  }

 private:
  using Reply = Result<std::optional<ControlReply>>;

  struct Queue {
    QueueLayout layout;
    std::uint16_t base = 0;
    UniqueDescriptor call;
    std::optional<QueueServer> server;
  };

  static Reply omit_reply(Status status) { return status ? Reply() : std::unexpected(std::move(status.error())); }

  Reply handle_message(ControlMessage& message) {
    using enum MessageType;
    switch (message.type) {
      case get_features:
        return make_reply(kTransportFeatures | get_block_features(resources_.disk.is_read_only()));
      case get_protocol_features:
        return make_reply(kProtocolFeatures);
      case get_queue_count:
        return make_reply(std::uint64_t{kMaxQueueCount});
      case set_features:
        return omit_reply(store_features(message));
      case set_memory_table:
        return omit_reply(map_memory(message));
      case set_log_base:
        return map_dirty_log(message);
      case set_queue_size:
      case set_queue_base:
      case get_queue_base:
        return handle_queue_state(message);
      case set_queue_addresses:
        return omit_reply(store_queue_addresses(message));
      case set_queue_kick:
      case set_queue_call:
        return omit_reply(store_queue_event(message));
      case set_back_end_channel: {
        FHV_TRY_VALUE(return, descriptor, message.take_descriptor());
        back_end_channel_ = std::move(descriptor);
        return {};
      }
      case get_configuration:
        return read_configuration(message);
      // A queue runs from its kick to get_queue_base, as older front ends expect. The configuration has no writable
      // field.
      case set_queue_enabled:
      case set_configuration:
      case set_owner:
      case set_protocol_features:
      case set_log_descriptor:
      case set_queue_error:
        return {};
    }
    return make_error(ErrorCode::unsupported, "message type {} is unknown", std::to_underlying(message.type));
  }

  bool is_logging() const { return (features_ & kLogAll) != 0; }

  // QEMU starts the queues of a paused guest when it reconnects, but does not stop them when it migrates that guest.
  // The migration begins only after the next reply.
  Task<> wait_for_inherited_requests() {
    const auto has_new_submission = [](auto& entry) {
      return entry.second.server && entry.second.server->get_queue().has_new_submission();
    };
    while (resources_.request_count != 0 && std::ranges::none_of(queues_, has_new_submission))
      co_await sleep_for(kSubmissionPollInterval);
  }

  Status store_features(const ControlMessage& message) {
    FHV_TRY_VALUE(return, features, message.parse_payload<std::uint64_t>());
    features_ = features;
    resources_.memory.set_logging(is_logging());
    if (!is_logging()) socket_holder_.release_socket();
    // QEMU also starts the queues of a guest that has migrated, and then still logs. It has discarded the marks of the
    // previous connection without reading them.
    if (!is_logging() || !has_started_queue_) resources_.may_have_migrated = has_lost_marks_ = is_logging();
    resources_.changed.notify_all();
    return {};
  }

  Status map_memory(const ControlMessage& message) {
    FHV_TRY_VALUE(return, region_count, message.parse_payload<std::uint32_t>());
    if (region_count != message.descriptors.size()) {
      return make_error(ErrorCode::invalid_argument, "a memory table has {} regions and {} descriptors", region_count,
                        message.descriptors.size());
    }
    std::vector<MemoryRegion> regions;
    for (const UniqueDescriptor& file : message.descriptors) {
      const std::size_t offset = sizeof(std::uint64_t) + regions.size() * sizeof(RegionDescription);
      FHV_TRY_VALUE(return, region, message.parse_payload<RegionDescription>(offset));
      FHV_TRY_VALUE(return, mapping, SharedMapping::map_file(file.get(), region.file_offset, region.size));
      mapping.exclude_from_children();  // A SocketHolder would keep the memory of other guests after their exit.
      regions.push_back({region.guest_address, region.front_end_address, std::move(mapping)});
    }
    resources_.memory.set_regions(std::move(regions));
    for (auto& [index, queue] : queues_) {
      if (queue.server) FHV_TRY(return, queue.server->get_queue().map_rings());
    }
    return {};
  }

  Reply map_dirty_log(ControlMessage& message) {
    FHV_TRY_VALUE(return, range, message.parse_payload<FileRange>());
    FHV_TRY_VALUE(return, file, message.take_descriptor());
    FHV_TRY_VALUE(return, mapping, SharedMapping::map_file(file.get(), range.offset, range.size));
    Result<SocketHolder> holder = SocketHolder::start_process(channel_, mapping.get_bytes());
    if (!holder)
      log_message(LogLevel::warning, "{}; cancel the migration if this gateway ends", holder.error().message);
    std::exchange(socket_holder_, std::move(holder).value_or(SocketHolder())).release_socket();
    resources_.memory.set_dirty_log(std::move(mapping));
    if (std::exchange(has_lost_marks_, false)) resources_.memory.mark_all_dirty();
    resources_.changed.notify_all();
    return make_reply(std::uint64_t{0});
  }

  Result<Queue*> find_queue(std::uint64_t index) {
    if (index < kMaxQueueCount) return &queues_[index];
    return make_error(ErrorCode::invalid_argument, "queue index {} exceeds {}", index, kMaxQueueCount - 1);
  }

  // A queue stops only without a request in progress, which could otherwise take effect after a migration.
  Task<Status> drain_queue(const ControlMessage& message) {
    FHV_TRY_VALUE(co_return, state, message.parse_payload<QueueState>());
    FHV_TRY_VALUE(co_return, queue, find_queue(state.index));
    if (!queue->server) co_return Status();
    co_await queue->server->drain_queue();
    queue->base = queue->server->get_queue().get_used_index();
    queue->server.reset();
    // QEMU frees the log of a stopped device, and sends the next one only after it has started the queues again.
    if (resources_.running_queue_count == 0) resources_.memory.set_dirty_log({});
    co_return Status();
  }

  // A queue that starts takes its position from the used ring and its placeholders, since the front end's base is
  // wrong after a crash of the gateway.
  Reply handle_queue_state(const ControlMessage& message) {
    FHV_TRY_VALUE(return, state, message.parse_payload<QueueState>());
    FHV_TRY_VALUE(return, queue, find_queue(state.index));
    if (message.type == MessageType::get_queue_base) return make_reply(QueueState{state.index, queue->base});
    if (message.type == MessageType::set_queue_base) queue->base = state.value;
    if (message.type == MessageType::set_queue_size) queue->layout.size = state.value;
    return {};
  }

  Status store_queue_addresses(const ControlMessage& message) {
    FHV_TRY_VALUE(return, addresses, message.parse_payload<QueueAddresses>());
    FHV_TRY_VALUE(return, queue, find_queue(addresses.index));
    queue->layout = {queue->layout.size, addresses.descriptor_address, addresses.available_address,
                     addresses.used_address};
    return {};
  }

  Status store_queue_event(ControlMessage& message) {
    FHV_TRY_VALUE(return, value, message.parse_payload<std::uint64_t>());
    const std::size_t index = value & kQueueIndexMask;
    Queue& queue = queues_[index];
    const bool is_kick = message.type == MessageType::set_queue_kick;
    if (!is_kick && (value & kHasNoDescriptor) != 0) {
      queue.call = UniqueDescriptor();
      return {};
    }
    FHV_TRY_VALUE(return, descriptor, take_event_descriptor(message));
    if (is_kick) return start_queue(index, queue, std::move(descriptor));
    queue.call = std::move(descriptor);
    if (queue.server) signal_event(queue.call);  // The front end may no longer read the previous descriptor.
    return {};
  }

  Status start_queue(std::size_t index, Queue& queue, UniqueDescriptor kick) {
    if (queue.server) return make_error(ErrorCode::invalid_argument, "queue {} has started already", index);
    Virtqueue virtqueue(resources_.memory, queue.layout, (features_ & kEventIndex) != 0);
    FHV_TRY(return, virtqueue.start_queue());
    has_started_queue_ = true;
    Result<WriteJournal> journal =
        WriteJournal::open_journal(journal_prefix_ + virtqueue.format_ring_name(), queue.layout.size, virtqueue);
    if (!journal) log_message(LogLevel::warning, "{}; a restart can repeat writes", journal.error().message);
    queue.server.emplace(resources_, std::move(virtqueue), std::move(journal).value_or(WriteJournal()), std::move(kick),
                         queue.call);
    return {};
  }

  Reply read_configuration(const ControlMessage& message) {
    FHV_TRY_VALUE(return, range, message.parse_payload<ConfigurationRange>());
    std::string configuration = format_configuration(announced_size_ = resources_.disk.get_size());
    configuration.resize(kMaxConfigurationSize, '\0');
    if (range.offset > configuration.size() || range.size > configuration.size() - range.offset) {
      return make_error(ErrorCode::invalid_argument, "the configuration has no {} bytes at offset {}", range.size,
                        range.offset);
    }
    return ControlReply{make_reply(range).payload + configuration.substr(range.offset, range.size)};
  }

  // A front end that has reconnected reads no configuration by itself, although the disk can have grown meanwhile.
  // QEMU 7 mixes up its replies if this arrives while it awaits one, so the socket must have been idle.
  Task<> announce_growth() {
    while (true) {
      co_await sleep_for(kGrowthPollInterval);
      co_await resources_.disk.follow_growth();
      const bool is_idle = last_message_time_ <= get_time() - kGrowthPollInterval;
      if (announced_size_ == resources_.disk.get_size() || !back_end_channel_ || !is_idle ||
          resources_.running_queue_count == 0)
        continue;
      if (send_configuration_change(back_end_channel_.get())) announced_size_ = resources_.disk.get_size();
    }
  }

  ControlChannel& channel_;
  SocketHolder socket_holder_;
  const std::string journal_prefix_;
  UniqueDescriptor back_end_channel_;
  Instant last_message_time_ = Instant::max();  // The maximum during a message.
  std::uint64_t features_ = 0;
  std::uint64_t announced_size_ = 0;
  bool has_started_queue_ = false;
  bool has_lost_marks_ = false;
  DeviceResources resources_;
  std::map<std::size_t, Queue> queues_;
};

Task<Status> run_device(nbd::DiskAccess& disk, const Stream& stream, std::string journal_prefix) {
  // The stream cannot receive descriptors, and keeps its own registration for the fencing of closed connections.
  UniqueDescriptor socket(::fcntl(stream.get_descriptor(), F_DUPFD_CLOEXEC, 0));
  if (!socket) co_return make_system_error(errno, "duplicate a vhost-user socket");
  FHV_TRY_VALUE(co_return, channel, ControlChannel::create_channel(std::move(socket)));
  Device device(disk, *channel, std::move(journal_prefix));
  co_return co_await device.serve_front_end();
}

Task<Status> serve_export(nbd::SessionContext& context, Stream& stream, std::string export_name) {
  FHV_TRY_VALUE(co_return, peer, nbd::identify_peer(stream));
  peer.is_bound_by_socket = true;
  std::string journal_prefix = nbd::make_client_path_prefix(peer);
  nbd::DiskAccess disk(context, stream, {std::move(export_name), std::move(peer)});
  FHV_TRY(co_return, co_await disk.open_export());
  const Status status = co_await run_device(disk, stream, std::move(journal_prefix));
  std::ignore = disk.close_export(/*is_closed=*/status.has_value());
  co_return status;
}

}  // namespace

Task<> serve_device(nbd::SessionContext& context, Stream& stream, std::string export_name) {
  static Metric& open_count = get_metric(MetricType::gauge, "fhv_vhost_connections", "Connected front ends.");
  ++open_count;
  const Status status = co_await serve_export(context, stream, export_name);
  if (!status) log_message(LogLevel::warning, "closing the device of '{}': {}", export_name, status.error().message);
  --open_count;
}

}  // namespace fhv::vhost
