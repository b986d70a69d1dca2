#include "gateway/s3/lock_formats.h"

#include "gateway/s3/configuration_xml.h"
#include "gateway/s3/text.h"

namespace fhv::s3 {
namespace {

using bucket::RetentionMode;

constexpr std::uint32_t kDaysPerYear = 365;

S3Result<RetentionMode> parse_mode(std::string_view text, ErrorKind kind) {
  for (const RetentionMode mode : {RetentionMode::governance, RetentionMode::compliance}) {
    if (text == get_mode_name(mode)) return mode;
  }
  return make_s3_error(kind, "The retention mode must be GOVERNANCE or COMPLIANCE, but is '{}'.", text);
}

S3Result<bucket::Retention> parse_retention(std::optional<std::string_view> mode_text,
                                            std::optional<std::string_view> date, ErrorKind kind) {
  if (!mode_text && !date) return bucket::Retention{};
  if (!mode_text || !date) return make_s3_error(kind, "A retention needs both a mode and a date.");
  FHV_TRY_VALUE(return, mode, parse_mode(*mode_text, kind));
  const std::uint64_t until_unix_ms = parse_iso_date(*date).value_or(0);
  if (until_unix_ms > get_unix_milliseconds()) return bucket::Retention{mode, until_unix_ms};
  return make_s3_error(kInvalidArgument, "The retention's date must be in ISO 8601 and in the future, but is '{}'.",
                       *date);
}

}  // namespace

S3Result<std::optional<bucket::ObjectLock>> parse_lock_headers(const S3Request& request) {
  FHV_TRY_VALUE(return, retention,
                      parse_retention(request.find_value("x-amz-object-lock-mode"),
                                      request.find_value("x-amz-object-lock-retain-until-date"), kInvalidArgument));
  bucket::ObjectLock lock{retention};
  if (const auto hold = request.find_value("x-amz-object-lock-legal-hold")) {
    if (hold != "ON" && hold != "OFF")
      return make_s3_error(kInvalidArgument, "x-amz-object-lock-legal-hold must be ON or OFF, but is '{}'.", *hold);
    lock.has_legal_hold = hold == "ON";
  }
  return lock == bucket::ObjectLock{} ? std::nullopt : std::optional(lock);
}

S3Result<bucket::Retention> parse_retention_document(std::string_view text) {
  constexpr std::string_view kSchema[] = {"Mode", "RetainUntilDate"};
  FHV_TRY_VALUE(return, document, parse_configuration(text, "Retention", kSchema));
  return parse_retention(find_child_text(document.first_child(), "Mode"),
                         find_child_text(document.first_child(), "RetainUntilDate"), kMalformedXml);
}

S3Result<bool> parse_legal_hold_document(std::string_view text) {
  constexpr std::string_view kSchema[] = {"Status!"};
  FHV_TRY_VALUE(return, document, parse_configuration(text, "LegalHold", kSchema));
  return parse_child_flag(document.first_child(), "Status", "ON", "OFF");
}

S3Result<bucket::LockRules> parse_lock_configuration(std::string_view text) {
  constexpr std::string_view kSchema[] = {"ObjectLockEnabled!",         "Rule",
                                          "Rule/DefaultRetention!",     "Rule/DefaultRetention/Mode!",
                                          "Rule/DefaultRetention/Days", "Rule/DefaultRetention/Years"};
  FHV_TRY_VALUE(return, document, parse_configuration(text, "ObjectLockConfiguration", kSchema));
  if (const std::string status = get_element_text(document.first_child().child("ObjectLockEnabled"));
      status != "Enabled")
    return make_s3_error(kMalformedXml, "ObjectLockEnabled must be Enabled, but is '{}'.", status);
  const pugi::xml_node retention = document.first_child().child("Rule").child("DefaultRetention");
  if (!retention) return bucket::LockRules{};
  FHV_TRY_VALUE(return, mode, parse_mode(get_element_text(retention.child("Mode")), kMalformedXml));
  FHV_TRY_VALUE(return, day_count,
                      find_child_number(retention, "Days", 1, bucket::kMaxRetentionDayCount, kInvalidRetentionPeriod));
  FHV_TRY_VALUE(return, year_count,
                      find_child_number(retention, "Years", 1, bucket::kMaxRetentionDayCount / kDaysPerYear,
                                        kInvalidRetentionPeriod));
  if (day_count.has_value() == year_count.has_value())
    return make_s3_error(kMalformedXml, "DefaultRetention needs either Days or Years.");
  return bucket::LockRules{mode, static_cast<std::uint32_t>(day_count ? *day_count : *year_count * kDaysPerYear),
                           year_count.has_value()};
}

std::string_view get_mode_name(RetentionMode mode) {
  return mode == RetentionMode::governance ? "GOVERNANCE" : "COMPLIANCE";
}

Bytes format_retention_document(const bucket::Retention& retention) {
  XmlWriter writer("Retention");
  writer.add_text("Mode", get_mode_name(retention.mode));
  return writer.add_text("RetainUntilDate", format_exact_iso_date(retention.until_unix_ms)).finish();
}

Bytes format_lock_configuration(const bucket::LockRules& rules) {
  XmlWriter writer("ObjectLockConfiguration");
  writer.add_text("ObjectLockEnabled", "Enabled");
  if (rules.default_mode == RetentionMode::none) return writer.finish();
  writer.open_element("Rule").open_element("DefaultRetention").add_text("Mode", get_mode_name(rules.default_mode));
  if (rules.is_stated_in_years) return writer.add_number("Years", rules.default_day_count / kDaysPerYear).finish();
  return writer.add_number("Days", rules.default_day_count).finish();
}

}  // namespace fhv::s3
