// Open leases, and the check for a volume's clients.

#include "base/try.h"
#include "node/handlers/client_access.h"
#include "node/leases/open_leases.h"
#include "node/leases/reader_recorder.h"
#include "node/leases/stored_clients.h"
#include "node/roles/owner_role.h"

namespace fhv {
namespace {

Result<Volume*> find_leased_volume(HandlerContext& context, VolumeId id) {
  if (Volume* volume = context.volumes.find_volume(id)) return volume;
  return make_error(ErrorCode::not_found, "node {} has no record of volume {:016x}", context.node.self.name, id.value);
}

Task<Result<VolumeStatus>> handle_renewal(HandlerContext& context, OpenLeases& leases, RenewOpenLeaseRequest request,
                                          const Identity& identity) {
  FHV_TRY_VALUE(co_return, volume, find_leased_volume(context, request.volume));
  FHV_TRY(co_return, check_access(identity, *volume));
  leases.renew_lease(request, identity.name);
  co_return volume->get_status();
}

Task<Result<OpenLeaseReply>> handle_lease_check(HandlerContext& context, OpenLeases& leases, ReaderRecorder& readers,
                                                CheckOpenLeasesRequest request) {
  FHV_TRY_VALUE(co_return, volume, find_leased_volume(context, request.volume));
  FHV_TRY_VALUE(co_return, user_name, co_await leases.wait_for_user(request.volume, request.scope));
  OpenLeaseReply reply{std::move(user_name)};
  if (reply.user_name || !request.is_for_owner) co_return reply;
  // In any other state, the copy may lack the keys of its writers and snapshots.
  const LocalState state = volume->get_state();
  if (volume->get_owner() == nullptr || (state != LocalState::attached && state != LocalState::detached))
    co_return volume->refuse_in_state("check the clients of");
  if (!request.scope.is_stateless) {
    Status status = co_await readers.check_no_readers(*volume, request.scope.cut);
    if (!status) co_return volume->attach_status(std::move(status.error()));
    if (volume->get_owner() == nullptr) co_return volume->refuse_in_state("check the clients of");
  }
  if (request.scope != LeaseScope{}) co_return reply;
  const Duration time_without_renewal = volume->get_owner()->get_pipeline()->get_time_without_renewal();
  FHV_TRY(co_return, co_await check_no_stored_clients(*volume, time_without_renewal));
  co_return reply;
}

Task<Result<LeaseSessionReply>> handle_lease_update(HandlerContext& context, OpenLeases& leases,
                                                    UpdateLeasesRequest request, const Identity& identity) {
  LeaseSessionReply reply;
  for (Lease& lease : request.leases) {
    if (lease.state == LeaseState::ended) continue;
    const Volume* volume = context.volumes.find_volume(lease.volume);
    if (volume == nullptr || !check_access(identity, *volume)) {
      reply.rejected_ids.push_back(lease.id);
      lease.state = LeaseState::ended;
    } else if (volume->get_configuration().generation > lease.generation) {
      reply.statuses.push_back(volume->get_status());
    }
  }
  FHV_TRY_VALUE(co_return, excess_ids, leases.get_sessions().update_session(request, identity));
  std::ranges::copy(excess_ids, std::back_inserter(reply.rejected_ids));
  co_return reply;
}

// It has no pin, which would stop the archiving for as long as it waits.
Task<Result<LeaseSessionReply>> handle_lease_watch(HandlerContext& context, OpenLeases& leases,
                                                   WatchLeasesRequest request, const Identity& identity) {
  FHV_TRY_VALUE(co_return, ids, co_await leases.get_sessions().wait_for_changes(request.session, identity.name));
  LeaseSessionReply reply;
  for (const VolumeId id : ids) {
    const Volume* volume = context.volumes.find_volume(id);
    if (volume != nullptr && check_access(identity, *volume)) reply.statuses.push_back(volume->get_status());
  }
  co_return reply;
}

}  // namespace

void add_lease_handlers(Dispatcher& dispatcher, HandlerContext& context) {
  std::set<VolumeId> stored_volumes;
  for (const auto& [id, volume] : context.volumes.get_volumes()) stored_volumes.insert(id);
  const auto leases = std::make_shared<OpenLeases>(std::move(stored_volumes), context.node.options.host_uptime);
  const auto readers = std::make_shared<ReaderRecorder>(context.volumes);
  leases->get_sessions().set_reader_observer(std::bind_front(&ReaderRecorder::update_lease, readers));
  context.node.install_observers.emplace_back([leases, readers](const Configuration& configuration) {
    leases->get_sessions().record_change(configuration.volume);
    readers->handle_install(configuration.volume);
  });
  dispatcher.add_handler<UpdateLeasesRequest>(
      Identity::Role::tenant, [&context, leases](UpdateLeasesRequest request, const Identity& identity) {
        return handle_lease_update(context, *leases, std::move(request), identity);
      });
  dispatcher.add_handler<WatchLeasesRequest>(Identity::Role::tenant,
                                             [&context, leases](WatchLeasesRequest request, const Identity& identity) {
                                               return handle_lease_watch(context, *leases, request, identity);
                                             });
  dispatcher.add_handler<RenewOpenLeaseRequest>(
      Identity::Role::tenant, [&context, leases](RenewOpenLeaseRequest request, const Identity& identity) {
        return run_pinned(context.volumes.get_pin(), handle_renewal(context, *leases, request, identity));
      });
  dispatcher.add_handler<CheckOpenLeasesRequest>(
      Identity::Role::administrator, [&context, leases, readers](CheckOpenLeasesRequest request, const Identity&) {
        return run_pinned(context.volumes.get_pin(), handle_lease_check(context, *leases, *readers, request));
      });
}

}  // namespace fhv
