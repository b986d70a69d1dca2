// Replaces pthread_create in the executables that cmake/tests.cmake declares single-threaded.
#include <cstdio>
#include <cstdlib>

extern "C" int abort_thread_creation() __asm__("__wrap_pthread_create");

int abort_thread_creation() {
  std::fputs("this executable is excluded from TSan by declare_single_threaded, but starts a thread\n", stderr);
  std::abort();
}
