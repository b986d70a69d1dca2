#include "store/store.h"

namespace fhv {

std::size_t get_payload_size(const Operation& operation) { return operation.key.size() + operation.data.size(); }

std::size_t get_payload_size(const std::vector<Operation>& operations) {
  std::size_t total = 0;
  for (const Operation& operation : operations) total += get_payload_size(operation);
  return total;
}

}  // namespace fhv
