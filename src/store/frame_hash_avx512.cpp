// layer.cmake compiles this file with AVX-512.

#include "store/frame_hash_body.h"

namespace fhv::store {

const HashFunctions kAvx512HashFunctions = kCompiledHashFunctions;

}  // namespace fhv::store
