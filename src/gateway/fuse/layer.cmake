target_compile_definitions(${layer} PRIVATE FUSE_USE_VERSION=314)
target_link_libraries(${layer} PUBLIC libfuse3.a)
