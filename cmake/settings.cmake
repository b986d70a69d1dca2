# Compiler and linker settings for every target.
set(FHV_SANITIZER "" CACHE STRING "Value for -fsanitize=, such as address,undefined or thread")

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CMAKE_COMMAND} -E env CCACHE_BASEDIR=${CMAKE_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${CCACHE})
endif()

# -gdwarf-4 implies full debug information unless -gline-tables-only follows it.
add_compile_options(-O2 -gdwarf-4 -gline-tables-only -fno-omit-frame-pointer -Wall -Wextra -Werror
                    -Wno-missing-field-initializers -Wno-missing-designated-field-initializers -Wno-missing-braces)
include_directories(${CMAKE_SOURCE_DIR}/src)

# Everything except glibc is linked statically, so the binary runs on a Debian 12 host with no packages added.
add_link_options(-fuse-ld=mold -static-libstdc++ -static-libgcc)
if(FHV_SANITIZER)
  add_compile_options(-fsanitize=${FHV_SANITIZER} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${FHV_SANITIZER})
elseif(NOT FHV_RECORD_PROFILE)
  # The binary is most of an idle node's resident memory.
  add_link_options(-Wl,--gc-sections,--icf=safe)
endif()

# The allocator of fhv and the benchmarks. Sanitizers bring their own.
add_library(fhv_allocator INTERFACE)
if(NOT FHV_SANITIZER)
  target_link_libraries(fhv_allocator INTERFACE -Wl,--undefined=mallctl libjemalloc_pic.a)
endif()
