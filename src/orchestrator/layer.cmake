# Embeds the dashboard's files, so that the binary needs none beside it.
foreach(extension html css js)
  set(asset ${CMAKE_CURRENT_LIST_DIR}/dashboard/index.${extension})
  file(READ ${asset} dashboard_${extension})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${asset})
endforeach()
configure_file(${CMAKE_CURRENT_LIST_DIR}/dashboard/assets.cpp.in dashboard_assets.cpp @ONLY)
target_sources(${layer} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/dashboard_assets.cpp)
