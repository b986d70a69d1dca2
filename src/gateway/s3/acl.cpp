#include "gateway/s3/acl.h"

#include <algorithm>
#include <set>

#include "gateway/s3/configuration_xml.h"

namespace fhv::s3 {
namespace {

// In the order of CannedAcl.
constexpr std::string_view kAclNames[] = {"private", "public-read", "public-read-write", "authenticated-read"};

// A group's URI and a permission.
using GroupGrants = std::set<std::pair<std::string, std::string>>;

GroupGrants list_group_grants(CannedAcl acl) {
  const std::string group = fmt::format("http://acs.amazonaws.com/groups/global/{}",
                                        acl == CannedAcl::authenticated_read ? "AuthenticatedUsers" : "AllUsers");
  GroupGrants grants;
  if (acl != CannedAcl::owner_only) grants.emplace(group, "READ");
  if (acl == CannedAcl::public_read_write) grants.emplace(group, "WRITE");
  return grants;
}

}  // namespace

S3Result<CannedAcl> parse_canned_acl(std::string_view name) {
  if (name == "bucket-owner-read" || name == "bucket-owner-full-control") return CannedAcl::owner_only;
  if (const auto* found = std::ranges::find(kAclNames, name); found != std::end(kAclNames))
    return static_cast<CannedAcl>(found - std::begin(kAclNames));
  const bool is_known = name == "aws-exec-read" || name == "log-delivery-write";
  return make_s3_error(is_known ? kNotImplemented : kInvalidArgument, "The ACL '{}' is not one of {}.", name,
                       fmt::join(kAclNames, ", "));
}

std::string_view get_acl_name(CannedAcl acl) { return kAclNames[std::to_underlying(acl) % std::size(kAclNames)]; }

S3Result<CannedAcl> parse_acl_document(std::string_view text, std::string_view owner) {
  constexpr std::string_view kSchema[] = {"Owner",
                                          "Owner/ID",
                                          "Owner/DisplayName",
                                          "AccessControlList!",
                                          "AccessControlList/Grant*",
                                          "AccessControlList/Grant/Permission!",
                                          "AccessControlList/Grant/Grantee!",
                                          "AccessControlList/Grant/Grantee/ID",
                                          "AccessControlList/Grant/Grantee/DisplayName",
                                          "AccessControlList/Grant/Grantee/URI",
                                          "AccessControlList/Grant/Grantee/EmailAddress-"};
  FHV_TRY_VALUE(return, document, parse_configuration(text, "AccessControlPolicy", kSchema));
  GroupGrants grants;
  bool has_full_control = false;
  for (const pugi::xml_node& grant : document.first_child().child("AccessControlList").children("Grant")) {
    const std::string permission = get_element_text(grant.child("Permission"));
    const pugi::xml_node grantee = grant.child("Grantee");
    if (find_child_text(grantee, "ID") == owner && !grantee.child("URI")) {
      has_full_control |= permission == "FULL_CONTROL";
    } else {
      grants.emplace(grantee.child("ID") ? "" : get_element_text(grantee.child("URI")), permission);
    }
  }
  for (std::size_t index = 0; has_full_control && index < std::size(kAclNames); ++index) {
    if (grants == list_group_grants(static_cast<CannedAcl>(index))) return static_cast<CannedAcl>(index);
  }
  return make_s3_error(kNotImplemented, "An ACL must equal one of {}, with the owner '{}'. Other grants need a policy.",
                       fmt::join(kAclNames, ", "), owner);
}

Bytes format_acl_document(CannedAcl acl, std::string_view owner) {
  XmlWriter writer("AccessControlPolicy");
  const auto open_grantee = [&](std::string_view type) -> XmlWriter& {
    return writer.open_element("Grant").open_element(
        "Grantee", fmt::format(R"( xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type="{}")", type));
  };
  writer.open_element("Owner").add_text("ID", owner).add_text("DisplayName", owner).close_element();
  writer.open_element("AccessControlList");
  for (const auto& [group, permission] : list_group_grants(acl))
    open_grantee("Group").add_text("URI", group).close_element().add_text("Permission", permission).close_element();
  open_grantee("CanonicalUser").add_text("ID", owner).add_text("DisplayName", owner).close_element();
  return writer.add_text("Permission", "FULL_CONTROL").finish();
}

}  // namespace fhv::s3
