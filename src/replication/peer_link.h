#pragma once

#include <map>

#include "rpc/transport.h"

namespace fhv {

// The mutations that a node's volumes send to one peer, as owners and as sources of moves. They share one connection,
// so this is where their bytes are bounded and their progress is measured (journal/decisions/peer-links.md).
//
// A request is delivered once the peer has answered it or a later one, since the connection keeps their order. So a
// delivered request without a reply waits for the peer's disk, and any other for the network or the peer's CPU.
class PeerLink {
 public:
  using Position = std::uint64_t;  // The end of a request in the bytes that were sent.

  // A volume's position in the queue for the window, for its lifetime. A volume has one entry at a time. Small
  // mutations overtake large ones, but not for ever.
  class QueueEntry {
   public:
    // Notifies `admitted` whenever is_admitted may have become true.
    QueueEntry(PeerLink& link, std::size_t byte_count, Signal& admitted);
    QueueEntry(const QueueEntry&) = delete;
    QueueEntry& operator=(const QueueEntry&) = delete;
    ~QueueEntry();

    // The caller then sends or reserves its bytes before it suspends again.
    bool is_admitted() const { return entry_ == link_.queue_.begin() && !link_.is_window_full(); }

   private:
    PeerLink& link_;
    std::size_t cost_;
    std::multimap<std::uint64_t, Signal*>::iterator entry_;
  };

  PeerLink(Transport& transport, std::string node_name);

  // True if a mutation needs no QueueEntry.
  bool can_send() const { return queue_.empty() && !is_window_full(); }
  // For mutations that are admitted and not sent yet.
  void reserve_bytes(std::size_t byte_count) { reserved_bytes_ += byte_count; }
  void release_bytes(std::size_t byte_count);
  // Sends `request`, whose mutations have `byte_count` bytes, even if the window is full.
  template <typename Request>
  Future<Result<Bytes>> start_request(const Request& request, std::size_t byte_count = 0) {
    Future<Result<Bytes>> reply = transport_.start_request(node_name_, request, {Channel::data, Duration::max()});
    scope_.spawn(track_request(reply, byte_count));
    return reply;
  }

  Position get_sent_position() const { return sent_; }
  // False once the request is delivered, or its connection has failed.
  bool is_in_transit(Position position) const { return position > delivered_; }
  Instant get_last_delivery_time() const { return last_delivery_time_; }
  // How long the latest delivery has taken.
  Duration get_delivery_duration() const { return delivery_duration_; }
  // Of the requests since the last moment at which none was in transit.
  std::size_t get_largest_request_size() const { return largest_request_size_; }
  // The longest recent wait for a delivery that did follow, as far as a full link explains it. A silence in which the
  // liveness watch lost contact does not count, and any other raises the result by at most kMaxSilenceIncrease.
  Duration get_longest_silence() const;

  // Whoever waits for the peer calls this periodically. If nothing has been delivered for a while, it sends a request
  // that needs no disk, so that the requests which only wait for the disk leave the window.
  void probe_if_silent();
  // Keeps get_last_contact_time current for the next seconds, with messages that bypass the connection.
  void watch_liveness();
  Instant get_last_contact_time() const { return std::max(last_contact_time_, last_delivery_time_); }

 private:
  bool is_window_full() const { return sent_ - delivered_ + reserved_bytes_ >= window_bytes_; }
  void notify_queue();
  void record_silence(Duration silence);
  void adjust_window(std::uint64_t delivered_bytes);
  Task<> track_request(Future<Result<Bytes>> reply, std::size_t byte_count);
  Task<> run_liveness_watch();
  Task<> send_echo_request();
  Task<> send_control_probe();

  Transport& transport_;
  const std::string node_name_;
  Position sent_ = 0;
  Position delivered_ = 0;
  Position probe_position_ = 0;
  std::size_t reserved_bytes_ = 0;
  std::size_t window_bytes_;
  Instant window_expiry_;
  std::size_t largest_request_size_ = 0;
  // Fair queueing: a key is virtual_time_ at the entry's arrival plus its bytes.
  std::multimap<std::uint64_t, Signal*> queue_;
  std::uint64_t virtual_time_ = 0;  // The bytes that an always waiting volume would have got with equal shares.
  Instant silence_start_;           // The last delivery, or a later request that found none in transit.
  bool has_lost_contact_ = false;   // Since silence_start_.
  Instant last_delivery_time_;
  Duration delivery_duration_{};
  Duration longest_silence_{};
  Instant longest_silence_expiry_;
  Instant last_contact_time_;
  Instant last_echo_time_;
  Instant liveness_watch_end_;
  TaskScope liveness_watch_;
  TaskScope scope_;
};

// A node's links. Each outlives the generations that use it, since their requests stay in the connection.
class PeerLinks {
 public:
  explicit PeerLinks(Transport& transport) : transport_(transport) {}

  Transport& get_transport() const { return transport_; }
  PeerLink& get_link(const std::string& node_name) {
    return links_.try_emplace(node_name, transport_, node_name).first->second;
  }

 private:
  Transport& transport_;
  std::map<std::string, PeerLink> links_;
};

}  // namespace fhv
