add_library(fhv_model STATIC ballots.cpp credit_protocol.cpp data_path.cpp fork_protocol.cpp inventory_protocol.cpp
            keeper_protocol.cpp lineage_protocol.cpp lost_tail.cpp name_index_protocol.cpp
            name_protocol.cpp offload_protocol.cpp old_disk_protocol.cpp options.cpp protocol.cpp rack_protocol.cpp
            restarts.cpp retirement_protocol.cpp revival_protocol.cpp search.cpp split_protocol.cpp)
target_link_libraries(fhv_model PRIVATE fhv_volume)

add_executable(ownership_model main.cpp)
target_link_libraries(ownership_model PRIVATE fhv_model)

find_package(GTest REQUIRED)
add_executable(model_test model_test.cpp)
target_link_libraries(model_test PRIVATE fhv_model GTest::gtest_main)
