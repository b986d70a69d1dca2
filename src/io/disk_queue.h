#pragma once

#include <sys/uio.h>

#include <memory>
#include <optional>

#include "base/bytes.h"
#include "io/future.h"

struct io_uring;

namespace fhv {

struct DiskOperation {
  enum class Kind : std::uint8_t { read, write };
  Kind kind = Kind::read;
  int descriptor = -1;
  std::uint64_t offset = 0;
  int flags = 0;  // RWF_* values.
  ByteChain buffers;
  std::vector<iovec> vectors;  // Point into `buffers`.
  Future<std::int64_t> result;
  std::int64_t transferred_size = 0;  // By the system calls so far. `offset` and `vectors` describe the rest.

  // Takes the result of one system call, or -errno. Returns nullopt if the operation needs another call, which is so
  // after a short or interrupted one. Otherwise returns the total size, or -errno. Only a read can end short.
  std::optional<std::int64_t> record_result(std::int64_t call_result);
  // Returns the final value of record_result.
  std::int64_t execute_blocking();
};

// Runs disk operations through one io_uring. The destructor waits for those in progress.
class DiskQueue {
 public:
  // Returns nullptr if the kernel refuses io_uring, or if $FHV_IO_URING is "off". If `is_blocking`, only the
  // calling thread may use the queue, and operations complete only in wait_for_completions.
  static std::unique_ptr<DiskQueue> create(bool is_blocking = false);
  explicit DiskQueue(std::unique_ptr<io_uring> ring);
  ~DiskQueue();

  // Readable while completions wait.
  int get_descriptor() const;
  // The operation starts by the next submit_pending call.
  void enqueue(std::unique_ptr<DiskOperation> operation);
  // The same, but not before that call, unless the ring is full.
  void enqueue_deferred(std::unique_ptr<DiskOperation> operation);
  void submit_pending();
  // Submits, blocks until about `count` operations have completed, and reaps them. For a thread without an event loop.
  void wait_for_completions(std::size_t count);
  // The same, but keeps reads back while more than as many are in progress, since a submission costs a virtual machine
  // about as much as the rest of a read.
  void submit_batch();
  // Sets the results of the completed operations, and resubmits the unfinished ones. Returns true if there were any.
  bool reap_completions();
  bool has_operations() const { return operation_count_ > 0; }

 private:
  void prepare_entry(std::unique_ptr<DiskOperation> operation);

  std::unique_ptr<io_uring> ring_;
  std::size_t operation_count_ = 0;
  std::size_t read_count_ = 0;  // Pending or in progress.
  bool has_pending_write_ = false;
};

}  // namespace fhv
