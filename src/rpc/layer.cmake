target_link_libraries(${layer} PUBLIC libssl.a libcrypto.a dl)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  target_link_libraries(${layer} PRIVATE libIPSec_MB.a libgcrypt.a libgpg-error.a)
endif()
