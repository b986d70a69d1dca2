#include "drain_model.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <random>

#include "orchestrator/pass_schedule.h"
#include "orchestrator/planners.h"
#include "support/fake_fleet.h"

namespace fhv {
namespace {

constexpr double kStepSeconds = 0.05;
constexpr double kSeedSeconds = 0.15;  // From an action to its move's first byte.
constexpr double kHandoffSeconds = 0.15;
constexpr double kPassSeconds = 0.1;  // Of a poll and a plan.
constexpr double kRampSeconds = 1;    // Until the pull windows have opened.
constexpr double kNoiseSeconds = 2;   // The correlation time of a host's rate.
constexpr double kLeavingWeight = 0.25;
constexpr double kMaxSeconds = 3600;
constexpr int kPriceIterationCount = 12;

// The flows share the links in proportional fairness: each gets its weight over the sum of its two links' prices.
struct Link {
  double rate = 0;
  double price = 1e-7;
  double load = 0;
};

struct ModelHost {
  double mean_rate = 0;
  double noise = 0;
  bool is_slow = false;
  Link incoming, outgoing;
  double end_seconds = 0;
};

struct Move {
  std::size_t leaving_node = 0, staying_node = 0, destination_node = 0;
  double total_bytes = 0, copied_bytes = 0;
  double start_seconds = kMaxSeconds, end_seconds = kMaxSeconds;
  bool is_running = false;
  std::size_t redirect_count = 0;
};

struct Flow {
  Move* move;
  Link* source;
  Link* destination;
  double weight;
  double get_rate() const { return weight / (source->price + destination->price); }
};

class DrainModel {
 public:
  explicit DrainModel(const DrainModelOptions& options)
      : options_(options), random_(options.seed), hosts_(options.host_count) {
    FakeFleet fleet(options.host_count * options.nodes_per_host, options.rack_count);
    for (std::size_t index = 0; index < fleet.nodes.size(); ++index) {
      fleet.nodes[index].entry.host = fmt::format("h{}", index % options.host_count);
      if (is_drained(index)) input_.draining_nodes.insert(fleet.nodes[index].entry.name);
    }
    for (ModelHost& host : hosts_)
      host.mean_rate = options.link_rate * (1 + options.rate_spread * (2 * draw_unit() - 1));
    for (std::size_t count = 0; count < options.slow_host_count;) {
      const std::size_t index = random_() % hosts_.size();
      if (!is_drained(index) && !std::exchange(hosts_[index].is_slow, true)) ++count;
    }
    add_volumes(fleet);
    view_ = fleet.scan();
    received_bytes_.resize(fleet.nodes.size());
  }

  DrainModelResult run_drain() {
    double receivable_bytes = 0;
    for (double pass_seconds = 0; !moves_.empty() && seconds_ < kMaxSeconds; seconds_ += kStepSeconds) {
      if (seconds_ >= pass_seconds) pass_seconds = seconds_ + kPassSeconds + run_pass();
      receivable_bytes += update_link_rates() * kStepSeconds;
      if (receivable_bytes < total_bytes_) result_.limit_seconds = seconds_ + kStepSeconds;
      transfer_bytes();
    }
    result_.seconds = seconds_;
    std::vector<double> end_times;
    for (std::size_t index = 0; index < hosts_.size(); ++index) {
      if (!is_drained(index)) end_times.push_back(hosts_[index].end_seconds);
    }
    std::ranges::sort(end_times);
    result_.tail_share = (end_times.back() - end_times[(end_times.size() * 9 + 9) / 10 - 1]) / seconds_;
    double error_sum = 0, weight_sum = 0;
    for (const auto& [time, end_time, weight] : estimates_) {
      if (time < seconds_ / 2) continue;
      error_sum += weight * std::abs(end_time - seconds_) / seconds_;
      weight_sum += weight;
    }
    result_.estimate_error = error_sum / weight_sum;
    return result_;
  }

 private:
  // The distributions of <random> differ between standard libraries.
  double draw_unit() { return (static_cast<double>(random_() >> 11) + 0.5) * 0x1p-53; }
  double draw_normal() {
    const double radius = std::sqrt(-2 * std::log(draw_unit()));
    return radius * std::cos(2 * std::numbers::pi * draw_unit());
  }
  bool is_drained(std::size_t index) const { return index % options_.rack_count == 0; }
  ModelHost& get_host(std::size_t node_index) { return hosts_[node_index % hosts_.size()]; }
  NodeStatus& get_status(std::size_t node_index) {
    return *view_.nodes.find_node(fmt::format("n{}", node_index))->status;
  }
  Instant get_instant() const { return Instant() + std::llround(seconds_ * 1e3) * 1ms; }

  void add_volumes(FakeFleet& fleet) {
    std::vector<double> sizes(options_.copy_count);
    for (double& size : sizes) {
      size = std::floor(std::min(options_.mean_copy_bytes * std::exp(draw_normal() - 0.5), options_.max_copy_bytes));
      total_bytes_ += size;
    }
    const std::size_t node_count = fleet.nodes.size(), rack_count = options_.rack_count;
    const std::size_t staying_host_count = hosts_.size() - hosts_.size() / rack_count;
    const double max_share = options_.sender_bound * total_bytes_ / static_cast<double>(staying_host_count);
    std::vector<double> shares(hosts_.size());
    for (const double size : sizes) {
      const auto is_full = [&](std::size_t node) { return shares[node % hosts_.size()] + size > max_share; };
      std::size_t staying = 0, witness = 0;
      for (int attempt = 0; is_drained(staying) || (is_full(staying) && attempt < 100); ++attempt)
        staying = random_() % node_count;
      while (is_drained(witness) || witness % rack_count == staying % rack_count) witness = random_() % node_count;
      shares[staying % hosts_.size()] += size;
      const std::size_t leaving = random_() % (node_count / rack_count) * rack_count;
      moves_[fleet.add_volume(leaving, staying, witness, static_cast<std::uint64_t>(size)).volume] = {
          .leaving_node = leaving, .staying_node = staying, .total_bytes = size};
    }
  }

  // Returns the seconds until the next pass.
  double run_pass() {
    double remaining_bytes = 0;
    for (std::size_t index = 0; index < received_bytes_.size(); ++index) {
      get_status(index).bulk_bytes_received = static_cast<std::uint64_t>(received_bytes_[index]);
    }
    for (const auto& [id, move] : moves_) {
      remaining_bytes += move.total_bytes - move.copied_bytes;
      std::optional<MoveStatus>& status = view_.volumes.at(id).move;
      if (!status) continue;
      status->copied_bytes = static_cast<std::uint64_t>(move.copied_bytes);
      status->phase = move.is_running ? MovePhase::seeding : MovePhase::queued;
      if (move.end_seconds < kMaxSeconds) status->phase = MovePhase::ready;
    }
    meter_.add_sample(view_, {tracked_.begin(), tracked_.end()}, get_instant());
    input_.receive_rates = meter_.get_rates();
    Planner planner(input_);
    plan_drain(planner, tracked_);
    if (options_.has_redirects) plan_redirects(planner, budget_);
    const double estimate = estimate_remaining_seconds(planner).value_or(0);
    for (const PlannedAction& action : planner.get_actions()) start_move(action);
    const Duration interval =
        schedule_.choose_interval(get_instant(), moves_.size(), static_cast<std::uint64_t>(remaining_bytes));
    const double interval_seconds = std::chrono::duration<double>(interval).count();
    estimates_.push_back({seconds_, seconds_ + estimate, kPassSeconds + interval_seconds});
    return interval_seconds;
  }

  void start_move(const PlannedAction& action) {
    MovePlan plan = std::get<SeedRequest>(action.request).plan;
    plan.id = MoveId{input_.own_moves.size() + 1};
    input_.own_moves.insert(plan.id);
    Move& move = moves_.at(action.volume);
    if (action.preceding_abort) {
      ++result_.redirect_count;
      result_.max_volume_redirect_count = std::max(result_.max_volume_redirect_count, ++move.redirect_count);
      result_.discarded_share += move.copied_bytes / total_bytes_;
    }
    move.destination_node = std::stoul(plan.destination_name.substr(1));
    move.copied_bytes = 0;
    move.is_running = false;
    move.start_seconds = seconds_ + (action.preceding_abort ? 2 : 1) * kSeedSeconds;
    view_.volumes.at(action.volume).move = MoveStatus{std::move(plan)};
  }

  // Returns the sum of the receiving hosts' rates.
  double update_link_rates() {
    const double correlation = std::exp(-kStepSeconds / kNoiseSeconds);
    double total_rate = 0;
    for (std::size_t index = 0; index < hosts_.size(); ++index) {
      ModelHost& host = hosts_[index];
      host.noise = correlation * host.noise + std::sqrt(1 - correlation * correlation) * draw_normal();
      const double rate = host.mean_rate * std::max(0.1, 1 + options_.rate_noise * host.noise);
      const double factor = host.is_slow && seconds_ >= options_.slow_start_seconds ? options_.slow_host_factor : 1;
      host.incoming.rate = rate * factor * std::min(1.0, (seconds_ + kStepSeconds) / kRampSeconds);
      host.outgoing.rate = rate * (options_.slows_sending ? factor : 1) * options_.sender_factor;
      if (!is_drained(index)) total_rate += rate * factor;
    }
    return total_rate;
  }

  // A host's nodes share its link by their remaining bytes, and so do the running moves of a node.
  std::vector<Flow> list_flows() {
    std::vector<std::vector<Move*>> node_moves(received_bytes_.size());
    std::vector<double> host_bytes(hosts_.size());
    for (auto& [id, move] : moves_) {
      if (seconds_ < move.start_seconds || move.end_seconds < kMaxSeconds) continue;
      node_moves[move.destination_node].push_back(&move);
      host_bytes[move.destination_node % hosts_.size()] += move.total_bytes - move.copied_bytes;
    }
    std::vector<Flow> flows;
    for (std::size_t index = 0; index < node_moves.size(); ++index) {
      std::vector<Move*>& moves = node_moves[index];
      std::ranges::sort(moves, std::greater(),
                        [](const Move* move) { return std::pair(move->total_bytes, move->staying_node); });
      const std::size_t running_count = std::min(moves.size(), options_.running_moves_per_node);
      double queued_bytes = 0;
      for (std::size_t rank = 0; rank < moves.size(); ++rank) {
        moves[rank]->is_running = rank < running_count;
        if (rank >= running_count) queued_bytes += moves[rank]->total_bytes - moves[rank]->copied_bytes;
      }
      for (Move* move : std::span(moves).first(running_count)) {
        const double byte_count =
            move->total_bytes - move->copied_bytes + queued_bytes / static_cast<double>(running_count);
        const double weight = byte_count / host_bytes[index % hosts_.size()] + 1.0 / 256;
        Link* destination = &get_host(index).incoming;
        flows.push_back({move, &get_host(move->staying_node).outgoing, destination, weight});
        flows.push_back({move, &get_host(move->leaving_node).outgoing, destination, kLeavingWeight * weight});
      }
    }
    return flows;
  }

  void update_loads(const std::vector<Flow>& flows) {
    for (ModelHost& host : hosts_) host.incoming.load = host.outgoing.load = 0;
    for (const Flow& flow : flows) {
      flow.source->load += flow.get_rate();
      flow.destination->load += flow.get_rate();
    }
  }

  void transfer_bytes() {
    const std::vector<Flow> flows = list_flows();
    for (int iteration = 0; iteration < kPriceIterationCount; ++iteration) {
      update_loads(flows);
      for (ModelHost& host : hosts_) {
        for (Link* link : {&host.incoming, &host.outgoing})
          link->price = std::max(1e-3 / options_.link_rate, link->price * link->load / link->rate);
      }
    }
    update_loads(flows);
    for (const Flow& flow : flows) {
      const double overload =
          std::max({1.0, flow.source->load / flow.source->rate, flow.destination->load / flow.destination->rate});
      Move& move = *flow.move;
      const double byte_count =
          std::min(flow.get_rate() / overload * kStepSeconds, move.total_bytes - move.copied_bytes);
      move.copied_bytes += byte_count;
      received_bytes_[move.destination_node] += byte_count;
      if (move.copied_bytes + 1 > move.total_bytes) move.end_seconds = seconds_ + kHandoffSeconds;
    }
    std::erase_if(moves_, [&](const auto& entry) {
      if (seconds_ < entry.second.end_seconds) return false;
      get_host(entry.second.destination_node).end_seconds = seconds_;
      view_.volumes.erase(entry.first);
      return true;
    });
  }

  const DrainModelOptions& options_;
  std::mt19937_64 random_;
  std::vector<ModelHost> hosts_;
  std::map<VolumeId, Move> moves_;
  std::vector<double> received_bytes_;  // By node.
  double total_bytes_ = 0;
  double seconds_ = 0;
  FleetView view_;
  PlanInput input_{view_};
  ReceiveRateMeter meter_;
  PassSchedule schedule_;
  std::set<VolumeId> tracked_;
  RedirectBudget budget_;
  std::vector<std::array<double, 3>> estimates_;  // Each pass's time, its estimated end, and the time until the next.
  DrainModelResult result_;
};

}  // namespace

DrainModelResult run_drain_model(const DrainModelOptions& options) { return DrainModel(options).run_drain(); }

}  // namespace fhv
