#pragma once

#include "store/catalog.h"
#include "store/streams.h"

namespace fhv::store {

// The parts of an open store that its background tasks use.
struct Components {
  Database& database;
  ContentIndex& index;
  Catalog& catalog;
  SegmentFiles& files;
  Streams& streams;
  Worker& worker;
};

}  // namespace fhv::store
