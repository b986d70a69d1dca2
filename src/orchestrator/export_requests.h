#pragma once

// The requests on a file tree's NFS export that the command line and the HTTP API share. Each yields the rules as text.

#include "client/client.h"

namespace fhv {

Task<Result<std::vector<std::string>>> fetch_export_rules(Client& client, std::string name);
Task<Result<std::vector<std::string>>> set_export_rules(Client& client, std::string name,
                                                        std::vector<std::string> texts);

}  // namespace fhv
