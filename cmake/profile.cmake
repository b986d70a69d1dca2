# Profile-guided optimization, which saves about a tenth of a request's CPU time (journal/decisions/profile-guided.md).
# A function that has changed since scripts/record-profile ran is compiled as without a profile.
option(FHV_RECORD_PROFILE "Instrument the programs for scripts/record-profile" OFF)
if(FHV_SANITIZER)
  return()
endif()

# The profile names a file's own functions without the file's directory, so that it suits every checkout.
add_compile_options("SHELL:-mllvm -static-func-full-module-prefix=false")
if(FHV_RECORD_PROFILE)
  add_compile_options(-fprofile-generate)
  add_link_options(-fprofile-generate -fuse-ld=bfd)  # mold 1.10 crashes on the instrumented code.
else()
  set(archive ${CMAKE_CURRENT_LIST_DIR}/profile.tar.xz)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${archive})
  # A new profile changes the path, and thus causes a rebuild. It is relative, so that checkouts share ccache's entries.
  file(SHA1 ${archive} archive_hash)
  file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${CMAKE_BINARY_DIR}/profiles/${archive_hash})
  add_compile_options(-fprofile-use=profiles/${archive_hash}/fhv.profdata -Wno-backend-plugin)
endif()
