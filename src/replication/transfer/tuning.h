#pragma once

#include <atomic>
#include <cstdlib>
#include <fstream>
#include <map>
#include <string>

namespace fhv {

// The variants of an experiment, from the "name value" pairs in the file that FHV_TUNING names.
struct Tuning {
  using Value = std::atomic<double>;
  Value fixed, fragment, trips, bytes, clamp, whole, gain, sticky, tickets, leaving, exponent, jobs, trace, late;
  Tuning() { load(); }
  void load() {
    std::map<std::string, double> values{{"fragment", 0.55}, {"trips", 2}, {"gain", 0.5}, {"leaving", 0.25}, {"exponent", 2}};
    if (const char* path = std::getenv("FHV_TUNING")) {
      std::ifstream file(path);
      for (std::string name; file >> name;) file >> values[name];
    }
#define FHV_LOAD(name) name = values[#name];
    FHV_LOAD(fixed) FHV_LOAD(fragment) FHV_LOAD(trips) FHV_LOAD(bytes) FHV_LOAD(clamp) FHV_LOAD(whole) FHV_LOAD(gain)
    FHV_LOAD(sticky) FHV_LOAD(tickets) FHV_LOAD(leaving) FHV_LOAD(exponent) FHV_LOAD(jobs) FHV_LOAD(trace) FHV_LOAD(late)
  }
};
inline Tuning tuning;

}  // namespace fhv
