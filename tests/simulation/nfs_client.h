#pragma once

#include "ownership/configuration.h"
#include "simulation/report.h"
#include "support/simulated_cluster.h"
#include "volume/file/commands.h"

namespace fhv::simulation {

// Admits the client below.
file::ExportRule make_nfs_export_rule();

// Creates, renames and removes one directory in turn, through two production NFS services, until `is_stopping` is set.
// It resends each unanswered call on a new connection, while the earlier copy may still run or wait in a socket. A
// call that takes effect twice makes itself or a later one fail (R10).
Task<> run_nfs_client(Transport& transport, Simulator& random, Report& report, Configuration tree, Duration think_time,
                      const bool& is_stopping);

}  // namespace fhv::simulation
