# Defines the library fhv_<name> from every source under src/<name>, linked to the layers in the remaining arguments.
# Each layer.cmake under that directory adds third-party libraries or generated sources to ${layer}.
function(add_layer name)
  set(layer fhv_${name})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/${name}/*.cpp)
  list(TRANSFORM ARGN PREPEND fhv_ OUTPUT_VARIABLE dependencies)
  file(CONFIGURE OUTPUT empty.cpp CONTENT "")
  add_library(${layer} STATIC ${sources} ${CMAKE_BINARY_DIR}/empty.cpp)
  target_link_libraries(${layer} PUBLIC ${dependencies})
  file(GLOB_RECURSE fragments CONFIGURE_DEPENDS src/${name}/layer.cmake)
  foreach(fragment IN LISTS fragments)
    include(${fragment})
  endforeach()
endfunction()
