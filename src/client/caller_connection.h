#pragma once

#include <map>

#include "io/liveness_proof.h"
#include "protocol/client_messages.h"

namespace fhv {

class ProofBatch;

// The connection over which a gateway's own client sent a mutation. That client may close it and write again elsewhere,
// and the mutation must then not overwrite the later write (R11).
class CallerConnection {
 public:
  // What the gateway knows of a volume, as in WriteBase. It is valid if the connection was open at a later time.
  struct Base {
    HistoryPosition position;
    std::uint64_t known_number = 0;

    void advance_to(const Base& other) {
      *this = {std::max(position, other.position), std::max(known_number, other.known_number)};
    }
  };

  CallerConnection() = default;
  CallerConnection(const CallerConnection&) = delete;
  virtual ~CallerConnection() = default;

  // As in PeerWatch. They detect only a close that has arrived.
  virtual bool is_open() const = 0;
  virtual Task<bool> confirm_open() = 0;
  // As in LivenessProof. The default is for a connection whose close arrives at once.
  virtual Task<bool> await_proof(LivenessProof::ProbeLock& /*lock*/) { co_return true; }

  // The reference is valid as long as this object.
  Base& get_valid_base(VolumeId volume) { return bases_[volume].valid; }
  // Adopts the earlier offers that have become valid, and keeps `known` until it does. This sends nothing.
  void offer_base(VolumeId volume, const Base& known);

  const ConnectionId id = draw_id<ConnectionId>();
  // Whether a mutation is sent with an earlier base while the current one is not valid. A protocol that pipelines needs
  // that, since its socket is seldom empty, and its last requests can be followed by an orderly close.
  bool reuses_bases = false;
  // Whether already the first refusal of a mutation reserves its ranges, so that it needs only one proof.
  bool has_few_probes = false;
  ProofBatch* proof_batch = nullptr;  // While it is set, mutations get their proofs from it.

 protected:
  // As in PeerWatch. The written size is absent if the connection needs no proof.
  virtual std::optional<std::uint64_t> get_written_size() const { return std::nullopt; }
  virtual std::uint64_t get_acknowledged_size() const { return 0; }

 private:
  struct Offer {
    Base base;
    std::uint64_t written_size = 0;  // `base` is valid once more than this is acknowledged.
  };
  struct VolumeBases {
    Base valid;
    std::vector<Offer> offers;  // The oldest one, which becomes valid first, and the newest.
  };

  std::map<VolumeId, VolumeBases> bases_;
};

class SocketConnection final : public CallerConnection {
 public:
  // `watch` must outlive this. It is null for a stream without a socket, which is always open.
  SocketConnection(PeerWatch* watch, bool is_pipelined) : watch_(watch) { reuses_bases = is_pipelined; }
  // Over TCP, a base then needs a LivenessProof. Without this call, a close counts only from its arrival.
  // Precondition: the connection has no base yet.
  void require_proof(ProbeSender send_probe) {
    if (watch_ != nullptr && !watch_->is_unix()) proof_.emplace(*watch_, std::move(send_probe));
  }

  bool is_open() const override { return watch_ == nullptr || watch_->is_open(); }
  Task<bool> confirm_open() override { co_return watch_ == nullptr || co_await watch_->confirm_open(); }
  Task<bool> await_proof(LivenessProof::ProbeLock& lock) override {
    return proof_ ? proof_->await_proof(lock) : CallerConnection::await_proof(lock);
  }

 private:
  std::optional<std::uint64_t> get_written_size() const override {
    return proof_ ? std::optional(watch_->get_written_size()) : std::nullopt;
  }
  std::uint64_t get_acknowledged_size() const override { return watch_->get_acknowledged_size(); }

  PeerWatch* watch_;
  std::optional<LivenessProof> proof_;
};

}  // namespace fhv
