cmake_minimum_required(VERSION 3.25)

# g++ 12 destroys aggregate temporaries in co_await expressions twice (GCC bug 99576), so the default is Clang.
if(NOT DEFINED CMAKE_CXX_COMPILER)
  set(CMAKE_CXX_COMPILER clang++-19)
endif()
if(NOT DEFINED CMAKE_C_COMPILER)
  set(CMAKE_C_COMPILER clang-19)
endif()
project(fhv VERSION 0.1.0 LANGUAGES C CXX)

include(cmake/settings.cmake)
include(cmake/layers.cmake)

# A layer may include only the layers that it names here, and theirs.
add_layer(base)
add_layer(io base)
add_layer(rpc io)
add_layer(http rpc)
add_layer(ownership base)
add_layer(store io)
add_layer(protocol rpc ownership store)
add_layer(volume protocol)
add_layer(replication volume)
add_layer(node replication)
add_layer(client volume)
add_layer(fleet client)
add_layer(gateway fleet http)
add_layer(orchestrator fleet http)

file(GLOB_RECURSE cli_sources CONFIGURE_DEPENDS src/cli/*.cpp)
if(cli_sources)
  add_executable(fhv ${cli_sources})
  target_link_libraries(fhv PRIVATE fhv_node fhv_gateway fhv_orchestrator)
  target_compile_definitions(fhv PRIVATE FHV_VERSION="${PROJECT_VERSION}")
  # Until the node, the store and the transport are implemented.
  target_link_options(fhv PRIVATE -Wl,--warn-unresolved-symbols)
endif()

file(GLOB subprojects CONFIGURE_DEPENDS tests/*/CMakeLists.txt bench/CMakeLists.txt model/CMakeLists.txt)
foreach(subproject IN LISTS subprojects)
  get_filename_component(directory ${subproject} DIRECTORY)
  add_subdirectory(${directory})
endforeach()
