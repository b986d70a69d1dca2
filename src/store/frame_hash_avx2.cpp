// layer.cmake compiles this file with AVX2.

#include "store/frame_hash_body.h"

namespace fhv::store {

const HashFunctions kAvx2HashFunctions = kCompiledHashFunctions;

}  // namespace fhv::store
