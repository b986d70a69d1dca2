// A preloaded mock of a name server that takes 5 s to resolve any host name to $RESOLVED_ADDRESS. It sends no query.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <unistd.h>

int getaddrinfo(const char* host, const char* service, const struct addrinfo* hints, struct addrinfo** result) {
  __typeof__(getaddrinfo)* get_real_addresses = dlsym(RTLD_NEXT, "getaddrinfo");
  struct addrinfo numeric_hints = hints != NULL ? *hints : (struct addrinfo){0};
  const int allows_lookup = (numeric_hints.ai_flags & AI_NUMERICHOST) == 0;
  numeric_hints.ai_flags |= AI_NUMERICHOST;
  const int error = get_real_addresses(host, service, &numeric_hints, result);
  if (error == 0 || !allows_lookup) return error;
  sleep(5);
  return get_real_addresses(getenv("RESOLVED_ADDRESS"), service, &numeric_hints, result);
}
