#include "cli/revocation_output.h"

#include <nlohmann/json.hpp>

#include "cli/fleet_output.h"
#include "cli/units.h"
#include "orchestrator/credential_requests.h"

namespace fhv {

void print_revocation(const Arguments& arguments, const RevocationReport& report) {
  const std::string name = arguments.get_text("NAME");
  std::string text = fmt::format("Revoked {} on {}", name, format_count(report.stored_count, "node"));
  if (!report.unreachable_names.empty())
    text += fmt::format(". {} will fetch that from them", join_names(report.unreachable_names));
  print_result(arguments.is_json, format_revocation(name, report), text + ".");
}

}  // namespace fhv
