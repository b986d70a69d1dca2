// A preloaded mock of a name server that resolves any host name to $FIRST_ADDRESS and $RESOLVED_ADDRESS, in this order.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>

int getaddrinfo(const char* host, const char* service, const struct addrinfo* hints, struct addrinfo** result) {
  __typeof__(getaddrinfo)* get_real_addresses = dlsym(RTLD_NEXT, "getaddrinfo");
  if (hints->ai_flags & AI_NUMERICHOST) return get_real_addresses(host, service, hints, result);
  const int error = get_real_addresses(getenv("FIRST_ADDRESS"), service, hints, result);
  return error != 0 ? error : get_real_addresses(getenv("RESOLVED_ADDRESS"), service, hints, &(*result)->ai_next);
}
