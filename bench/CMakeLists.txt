# The tenants of bench/drain. They speak only stock protocols, so they can load any build of fhv.
file(GLOB load_sources CONFIGURE_DEPENDS load/*.cpp)
add_executable(fhv-load ${load_sources})
target_link_libraries(fhv-load PRIVATE fhv_io libcrypto.a dl)
