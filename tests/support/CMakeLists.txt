file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(fhv_test_support STATIC ${sources})
target_include_directories(fhv_test_support PUBLIC ${CMAKE_SOURCE_DIR}/tests)
target_link_libraries(fhv_test_support PUBLIC fhv_node)
