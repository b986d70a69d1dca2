# rpcgen derives the #include in its output from the input path, so it runs on a copy in the output directory.
set(xdr_directory ${CMAKE_BINARY_DIR}/generated/nfs)
configure_file(${CMAKE_CURRENT_LIST_DIR}/nfs3.x ${xdr_directory}/nfs3.x COPYONLY)
add_custom_command(
  OUTPUT ${xdr_directory}/nfs3.h ${xdr_directory}/nfs3_xdr.c
  COMMAND ${CMAKE_COMMAND} -E rm -f nfs3.h nfs3_xdr.c
  COMMAND rpcgen -h -o nfs3.h nfs3.x
  COMMAND rpcgen -c -i 0 -o nfs3_xdr.c nfs3.x
  DEPENDS ${xdr_directory}/nfs3.x
  WORKING_DIRECTORY ${xdr_directory})
target_sources(${layer} PRIVATE ${xdr_directory}/nfs3.h ${xdr_directory}/nfs3_xdr.c)
# libtirpc calls the generated functions through a variadic pointer type, which -fsanitize=function rejects.
set_source_files_properties(${xdr_directory}/nfs3_xdr.c PROPERTIES COMPILE_OPTIONS "-w;-fno-sanitize=function")
target_include_directories(${layer} SYSTEM PUBLIC ${xdr_directory} /usr/include/tirpc)
# The sanitizers intercept the xdr_ functions, and find the real ones only in a shared library.
if(FHV_SANITIZER)
  target_link_libraries(${layer} PUBLIC tirpc)
else()
  target_link_libraries(${layer} PUBLIC libtirpc.a)
endif()
