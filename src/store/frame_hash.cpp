#include "store/frame_hash_body.h"

namespace fhv::store {

const HashFunctions kPortableHashFunctions = kCompiledHashFunctions;

const HashFunctions& get_hash_functions() {
#ifdef __x86_64__
  // Processors without VBMI2 lower their clock rate for AVX-512.
  if (__builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512vbmi2")) return kAvx512HashFunctions;
  if (__builtin_cpu_supports("avx2")) return kAvx2HashFunctions;
#endif
  return kPortableHashFunctions;
}

}  // namespace fhv::store
