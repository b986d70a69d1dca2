#pragma once

#include <memory>
#include <span>
#include <string>

#include "base/error.h"
#include "io/descriptor.h"
#include "io/task.h"

namespace fhv {

class PeerWatch;

// A connected byte stream on the current EventLoop. One read and one write may be in progress at a time. After a
// cancelled write, the stream must be closed.
class Stream {
 public:
  virtual ~Stream() = default;

  // Yields the number of bytes stored in `buffer`; 0 is the end of the stream. It does not suspend after storing a
  // byte, so the streams of a thread can share one buffer.
  virtual Task<Result<std::size_t>> read_some(std::span<char> buffer) = 0;
  virtual Task<Status> write_all(ByteChain chain) = 0;
  // Ends both directions, which completes operations in progress with an error or the end of the stream.
  virtual void shut_down() = 0;
  // The peer's IP address without the port, or an empty string for a Unix socket.
  virtual std::string get_peer_host() const = 0;
  // The underlying socket, for socket options.
  virtual int get_descriptor() const = 0;
  // The bytes read so far, and those written that the peer has taken. For telling slow from stalled. On a Unix socket,
  // a write can lower it slightly.
  virtual std::uint64_t get_transferred_size() const { return 0; }
  // Starts to watch for the peer's close. The result lives as long as the stream, and is null unless that is a socket.
  virtual PeerWatch* watch_peer() { return nullptr; }
  // Promises that at least `byte_count` more bytes arrive, so that the next read_some may sleep until many have.
  virtual void expect_input(std::size_t /*byte_count*/) {}

  // Moves a socket to another thread: the old thread detaches it, and the new one attaches it to its own EventLoop.
  // Precondition: no operation is in progress, and watch_peer was not called.
  virtual void detach_from_loop() {}
  virtual void attach_to_loop() {}
};

// A stream that transfers less than this during a timeout is stalled.
inline constexpr std::uint64_t kMinimumProgressSize = 64 * kKiB;

// Yields after the first period of `timeout` in which `stream` is stalled.
Task<> wait_for_stall(const Stream& stream, Duration timeout);

class Listener {
 public:
  virtual ~Listener() = default;
  // Retries transient errors, such as descriptor exhaustion, itself.
  virtual Task<std::unique_ptr<Stream>> accept_stream() = 0;
  // With the port that the kernel chose, if the requested port was 0.
  virtual std::string get_address() const = 0;
  // True for loopback addresses and Unix sockets.
  virtual bool is_local_only() const = 0;
};

// `address` is HOST:PORT, [IPV6]:PORT or unix:PATH. With `is_shared`, several threads can each listen on one TCP port.
Result<std::unique_ptr<Listener>> open_listener(const std::string& address, bool is_shared = false);
// Fails if a socket listens on `address`, shared or not, and otherwise returns it with a free port in place of 0.
// It accepts no connection, since its end would reset that.
Result<std::string> check_listen_address(const std::string& address);
// Fails with `unreachable`. The caller applies the timeout.
Task<Result<std::unique_ptr<Stream>>> connect_stream(std::string address);
// Wraps a connected non-blocking socket, such as a duplicate of one that another thread accepted.
std::unique_ptr<Stream> adopt_socket(UniqueDescriptor socket);
// True if the peer is on this machine: a loopback address or a Unix socket.
bool is_peer_local(const Stream& stream);

// With `large_messages`, a reader copies little through its read-ahead buffer, and wakes seldom inside a message.
enum class ReadPattern : std::uint8_t { small_messages, large_messages };

// Reads ahead, so that a run of small messages costs one system call. The results of one system call
// share a buffer of its size, and a reader that waits between messages holds none.
class BufferedReader {
 public:
  explicit BufferedReader(Stream& stream, ReadPattern pattern = ReadPattern::small_messages)
      : stream_(stream), pattern_(pattern) {}
  // Fails if the stream ends first. The caller bounds `length`.
  Task<Result<Bytes>> read_exactly(std::size_t length);
  // Yields between 1 and `max_length` bytes, or none at the end of the stream.
  Task<Result<Bytes>> read_available(std::size_t max_length);

  // Returns the next `length` bytes if they have already been read ahead.
  std::optional<Bytes> take_buffered(std::size_t length);
  Bytes take_all_buffered() { return std::exchange(buffered_, {}); }
  // Puts the unused end of the last result back.
  void unread(Bytes bytes);

 private:
  Task<Status> fill_buffer();

  Stream& stream_;
  ReadPattern pattern_;
  Bytes buffered_;
};

// Lets many coroutines send on one stream. Everything enqueued during one scheduler pass is sent in one system call.
// A write error shuts the stream down.
class BatchWriter {
 public:
  explicit BatchWriter(Stream& stream);
  void enqueue(ByteChain chain);
  // Yields once at most `byte_count` bytes are unsent, or the stream has failed.
  Task<> wait_for_backlog(std::size_t byte_count);
  std::size_t get_backlog_size() const { return backlog_bytes_; }

 private:
  Task<> run_writer();

  Stream& stream_;
  ByteChain queued_;
  std::size_t backlog_bytes_ = 0;
  bool failed_ = false;
  Signal enqueued_;
  Signal written_;
  TaskScope scope_;
};

}  // namespace fhv
