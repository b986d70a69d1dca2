target_include_directories(${layer} SYSTEM PRIVATE /usr/include/libnl3)
target_link_libraries(${layer} PUBLIC libnl-genl-3.a libnl-3.a)
