target_link_libraries(${layer} PRIVATE librocksdb.a libsnappy.a liblz4.a libzstd.a libbz2.a libz.a libxxhash.a)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(src/store/frame_hash_avx2.cpp PROPERTIES COMPILE_OPTIONS -mavx2)
endif()
