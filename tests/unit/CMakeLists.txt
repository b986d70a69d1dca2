# One executable, <directory>_test, per subdirectory.
find_package(GTest REQUIRED)
file(GLOB entries CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} LIST_DIRECTORIES true *)
foreach(name IN LISTS entries)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${name}/*.cpp)
  if(sources)
    add_executable(${name}_test ${sources})
    target_include_directories(${name}_test PRIVATE ${CMAKE_SOURCE_DIR}/tests)
    target_link_libraries(${name}_test PRIVATE fhv_node fhv_gateway fhv_orchestrator GTest::gtest_main
                          $<TARGET_NAME_IF_EXISTS:fhv_test_support>)
  endif()
endforeach()
target_link_libraries(backup_test PRIVATE fhv_backup)
target_compile_definitions(store_test PRIVATE FHV_SOURCE_DIRECTORY="${CMAKE_SOURCE_DIR}")
