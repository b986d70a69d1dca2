// jemalloc's settings; see journal/decisions/allocator.md. $MALLOC_CONF overrides them.
//
// Few arenas keep an idle node small. The background thread returns memory after a burst, when no allocation would
// trigger that, and sleeps while there is nothing to return. Requests of up to 32 MiB reuse their pages instead of
// faulting new ones in.
extern "C" {
const char* malloc_conf =
    "narenas:4,background_thread:true,max_background_threads:1,dirty_decay_ms:5000,oversize_threshold:0";
}
