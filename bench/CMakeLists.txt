# The tenants of bench/drain. They speak only stock protocols, so they can load any build of fhv.
file(GLOB load_sources CONFIGURE_DEPENDS load/*.cpp)
add_executable(fhv-load ${load_sources})
target_link_libraries(fhv-load PRIVATE fhv_io libcrypto.a dl)

# One executable per <name>_benchmark.cpp, built only on request.
file(GLOB sources CONFIGURE_DEPENDS *_benchmark.cpp)
foreach(source IN LISTS sources)
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} EXCLUDE_FROM_ALL ${source})
  target_link_libraries(${name} PRIVATE fhv_allocator fhv_node fhv_gateway fhv_orchestrator)
endforeach()
