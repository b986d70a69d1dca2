// A preloaded mock of a name server that is unavailable until the file $RESOLVER_FILE exists, and then resolves any
// host name to 127.0.0.1. It sends no query.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <unistd.h>

int getaddrinfo(const char* host, const char* service, const struct addrinfo* hints, struct addrinfo** result) {
  __typeof__(getaddrinfo)* get_real_addresses = dlsym(RTLD_NEXT, "getaddrinfo");
  if (hints != NULL && (hints->ai_flags & AI_NUMERICHOST) != 0) return get_real_addresses(host, service, hints, result);
  if (access(getenv("RESOLVER_FILE"), F_OK) != 0) return EAI_AGAIN;
  return get_real_addresses("127.0.0.1", service, hints, result);
}
