#include "node/moves/drain_bids.h"

#include "protocol/drain_bid_messages.h"

namespace fhv {
namespace {

struct Bid {
  std::uint64_t value = 0;
  Instant expiry_time;
  Future<Done> connection_closed;
};

Task<Result<DrainBidReply>> handle_bid(Bid& highest, DrainBidRequest request, const Identity& identity) {
  if (request.bid >= highest.value || get_time() >= highest.expiry_time || highest.connection_closed.is_ready())
    highest = {request.bid, get_time() + kDrainBidLifetime, identity.connection_closed};
  co_return DrainBidReply{highest.value};
}

}  // namespace

void add_drain_bid_handler(Dispatcher& dispatcher) {
  dispatcher.add_handler<DrainBidRequest>(
      Identity::Role::administrator,
      [highest = std::make_shared<Bid>()](DrainBidRequest request, const Identity& identity) {
        return handle_bid(*highest, request, identity);
      });
}

}  // namespace fhv
