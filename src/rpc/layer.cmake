target_link_libraries(${layer} PUBLIC libssl.a libcrypto.a dl)
