file(GLOB sources CONFIGURE_DEPENDS *.cpp)
file(GLOB test_sources CONFIGURE_DEPENDS *_test.cpp)
list(REMOVE_ITEM sources ${test_sources} ${CMAKE_CURRENT_SOURCE_DIR}/main.cpp)
add_library(fhv_simulation STATIC ${sources})
target_link_libraries(fhv_simulation PUBLIC fhv_test_support fhv_backup fhv_gateway fhv_orchestrator)

add_executable(simulate main.cpp)
target_link_libraries(simulate PRIVATE fhv_simulation)

find_package(GTest REQUIRED)
add_executable(simulation_test ${test_sources})
target_link_libraries(simulation_test PRIVATE fhv_simulation GTest::gtest_main)
declare_single_threaded(simulation_test)
