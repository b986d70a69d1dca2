#pragma once

#include "simulation/report.h"

namespace fhv::simulation {

// Simulates `min_host_count` hosts, at least 14, and up to ten more, without I/O. Callers with different inventories
// create, delete and list a few buckets and disks while many hosts are down or cut off. No name may be owned twice and
// no listing may omit a bucket (R24). Afterwards six hosts in six racks die, which must stop neither creation nor
// listing.
void run_name_faults(std::uint64_t seed, std::size_t min_host_count, Report& report);

}  // namespace fhv::simulation
