#pragma once

#include <filesystem>

#include "gateway/nbd/peer_process.h"

namespace fhv::nbd {

// The id of an export's volume, or of its snapshot.
using ExportId = StrongId<struct ExportIdTag>;

// Returns the start of the paths of the files of `peer` in the directory SOCKET.clients, which this creates. They are
// removed some time after the process has exited.
std::string make_client_path_prefix(const PeerIdentity& peer);

// Returns the path of the ResendJournal of a TCP client's address. It is empty for another client, and if the gateway
// has no directory for these files. The first call removes the expired ones. Calls must not overlap.
std::string make_address_journal_path(const PeerIdentity& peer, ExportId id);

// The export that a local process has open under a name. A reconnection states only the name, which can have
// passed to another export. The binding is a symbolic link in the directory SOCKET.clients, since it must outlast both
// the gateway and the volume, but not the machine's processes.
class ExportBinding {
 public:
  // Binds the name to `id` and `open_epoch`, unless it is bound already or `peer` is not a local process. A failure is
  // logged.
  ExportBinding(const PeerIdentity& peer, std::string_view export_name, ExportId id, std::uint64_t open_epoch);

  ExportId get_export_id() const { return id_; }
  std::uint64_t get_open_epoch() const { return open_epoch_; }
  // The count that the link held at construction, or 0 if there was no link.
  std::size_t get_inherited_count() const { return inherited_count_; }
  // Stores how many connections the process has not closed. Calls for one link must not overlap.
  void store_connection_count(std::size_t connection_count) const;
  // Returns the path of the process's ResendJournal, or an empty one if there is no link.
  std::string format_journal_path() const;
  // Removes that journal too.
  void remove_link() const;

 private:
  std::filesystem::path path_;
  ExportId id_;
  std::uint64_t open_epoch_;
  std::size_t inherited_count_ = 0;
};

}  // namespace fhv::nbd
