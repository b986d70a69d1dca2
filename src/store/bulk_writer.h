#pragma once

#include "store/disk_scheduler.h"
#include "store/open_segments.h"
#include "store/payload_copier.h"
#include "store/record_writer.h"

namespace fhv::store {

// Writes the bulk stream. The event loop only assigns positions; background jobs frame and write the bytes. Recovery
// never scans this stream, so its writes complete in any order.
class BulkWriter {
  using SegmentEntries = std::map<SegmentId, std::shared_ptr<OpenSegments::Entry>>;

 public:
  // A range of the stream that another thread fills. It must not outlive the BulkWriter.
  class Reservation {
   public:
    Reservation(BulkWriter& bulk, SegmentUsage::Pin pin, SegmentEntries entries)
        : bulk_(bulk), pin_(std::move(pin)), entries_(std::move(entries)) {}
    ~Reservation();
    const std::shared_ptr<RecordWriter>& get_writer() const { return writer_; }

   private:
    friend class BulkWriter;
    BulkWriter& bulk_;
    SegmentUsage::Pin pin_;
    SegmentEntries entries_;
    std::shared_ptr<RecordWriter> writer_;
  };

  struct Options {
    SegmentId first_segment = 0;
    Duration write_interval{};  // The minimum time between two small writes.
  };
  BulkWriter(SegmentFiles& files, SegmentUsage& usage, Worker& worker, DiskScheduler& scheduler, Options options);

  // Every range below this is either written or pinned.
  Position get_end() const { return end_; }
  // Stores `payload` contiguously, and yields its range once that is on stable storage. Fails with `io_error` if the
  // written bytes do not match the checksum. Precondition: the payload is not empty.
  Future<Result<SegmentUsage::Pin>> write_payload(Payload payload, IoClass io_class);
  // The same in two steps, between which the reservation's writer gets the bytes. Such a payload takes no space from
  // the reserve file, and fails with `no_space` instead.
  Task<std::unique_ptr<Reservation>> reserve_payload(std::uint64_t size);
  Task<Result<SegmentUsage::Pin>> complete_payload(std::unique_ptr<Reservation> reservation, IoClass io_class);

 private:
  // The payloads that one job writes.
  struct Batch {
    std::vector<Payload> payloads;
    std::vector<Future<Result<SegmentUsage::Pin>>> results;
    std::uint64_t size = 0;
    IoClass io_class = IoClass::scrub;
  };

  Task<> run_flusher();
  void submit_batch();
  Task<> write_batch(Batch batch, StreamRange range);
  Task<> release_range(SegmentUsage::Pin pin, SegmentEntries entries, std::shared_ptr<RecordWriter> writer);
  SegmentEntries prepare_segments(StreamRange range);
  void prepare_next_segments(std::uint64_t written_size);

  SegmentFiles& files_;
  SegmentUsage& usage_;
  Worker& worker_;
  DiskScheduler& scheduler_;
  Duration write_interval_;
  Position end_;
  OpenSegments segments_;
  Batch open_batch_;
  Signal batch_opened_;
  Instant last_write_time_;
  double recent_bytes_ = 0;  // Decays exponentially.
  TaskScope scope_;
};

}  // namespace fhv::store
