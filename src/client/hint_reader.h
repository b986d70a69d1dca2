#pragma once

#include <deque>
#include <map>

#include "protocol/hint_messages.h"
#include "rpc/transport.h"

namespace fhv {

// Queries the holders of location hints. Each has at most one call in progress, which all waiting lookups share.
class HintReader {
 public:
  explicit HintReader(Transport& transport) : transport_(transport) {}

  // Looks up `volume`, or else `name`. Yields the replies that have arrived shortly after the first, each with the
  // matching hints only.
  Task<std::vector<QueryHintsReply>> fetch_hints(std::vector<std::string> holder_names, std::string name,
                                                 VolumeId volume);

 private:
  struct Lookup {
    std::string name;
    VolumeId volume;
    std::size_t pending_count = 0;
    std::vector<QueryHintsReply> replies;
    Signal changed;
  };

  Task<> run_queries(std::string holder_name);

  Transport& transport_;
  std::map<std::string, std::deque<std::weak_ptr<Lookup>>> queues_;  // By holder, while run_queries runs.
  TaskScope scope_;
};

}  // namespace fhv
