target_link_libraries(${layer} PRIVATE librocksdb.a libsnappy.a liblz4.a libzstd.a libbz2.a libz.a libxxhash.a)
