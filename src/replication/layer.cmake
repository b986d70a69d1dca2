target_link_libraries(${layer} PRIVATE liblz4.a)
