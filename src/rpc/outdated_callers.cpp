#include "rpc/outdated_callers.h"

#include <algorithm>

namespace fhv {
namespace {

thread_local std::list<OutdatedCaller> callers;

}  // namespace

OutdatedCallerEntry::OutdatedCallerEntry(OutdatedCaller caller)
    : position_(callers.insert(callers.end(), std::move(caller))) {}

OutdatedCallerEntry::~OutdatedCallerEntry() { callers.erase(position_); }

std::optional<OutdatedCaller> find_thread_outdated_caller() {
  if (callers.empty()) return std::nullopt;
  return *std::ranges::min_element(callers, {}, &OutdatedCaller::feature_level);
}

}  // namespace fhv
