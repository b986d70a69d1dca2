#pragma once

#include "store/payload_stream.h"
#include "store/piece_reader.h"

namespace fhv::store {

// Verifies and unpacks a payload's frames on demand. A frame's checksum depends on its position, so one that has been
// reclaimed fails like a damaged one, and the reader needs no pin.
class FramePayloadReader final : public PayloadReader {
 public:
  FramePayloadReader(const Directory& directory, std::uint64_t size)
      : layout_(directory.get_layout()), read_alignment_(directory.get_read_alignment()), size_(size) {}

  // Adds a piece within one segment of a file system in memory, where a read is only a copy.
  void add_piece(const ReadPiece& piece, std::shared_ptr<File> file);
  // Adds the pieces of a request that a disk has answered.
  void add_frames(const ReadRequest& request, const Bytes& frames);
  // Follows the last addition. The bytes that no piece covers are unreadable.
  void sort_pieces();

  std::uint64_t get_size() const override { return size_; }
  std::uint64_t get_memory_size() const override {
    return std::max(size_, loaded_size_ + pieces_.capacity() * sizeof(StoredPiece));
  }
  bool read_bytes(std::uint64_t offset, std::span<char> output) const override;

 private:
  struct StoredPiece {
    ReadPiece piece;
    std::shared_ptr<File> file;  // Null if `frames` is loaded.
    FrameIndex first_frame = 0;
    Bytes frames;
  };
  bool read_part(const StoredPiece& stored, const ReadPiece& part, char* output) const;

  Layout layout_;
  std::uint64_t read_alignment_;
  std::uint64_t size_;
  std::uint64_t loaded_size_ = 0;  // Of all frames, with the gaps between their pieces.
  std::vector<StoredPiece> pieces_;
};

}  // namespace fhv::store
