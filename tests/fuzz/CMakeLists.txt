# One libFuzzer executable per <name>_fuzz.cpp. `make fuzz` configures a build directory with
# -DFHV_SANITIZER=address,undefined,fuzzer-no-link, which instruments the libraries for coverage too.
file(GLOB sources CONFIGURE_DEPENDS *_fuzz.cpp)
add_custom_target(fuzz_targets)
foreach(source IN LISTS sources)
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} EXCLUDE_FROM_ALL ${source})
  target_include_directories(${name} PRIVATE ${CMAKE_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE fhv_backup fhv_node fhv_gateway fhv_orchestrator
                        $<TARGET_NAME_IF_EXISTS:fhv_test_support>)
  target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzz_targets ${name})
endforeach()
