target_link_libraries(${layer} PRIVATE libpugixml.a libcrypto.a)
