#include "gateway/s3/website.h"

#include "base/metrics.h"
#include "gateway/s3/operations.h"
#include "gateway/s3/settings.h"
#include "gateway/s3/text.h"

namespace fhv::s3 {
namespace {

// One request's access to a site.
class Site {
 public:
  Site(Gateway& gateway, HttpExchange& exchange, const S3Request& request, std::string_view request_id)
      : gateway_(gateway), exchange_(exchange), request_(request), request_id_(request_id) {}

  // Most requests find their page by the cached rules, and its read confirms those. Any other starts again from the
  // current rules.
  Task<S3Status> serve_request() {
    FHV_TRY(co_return, co_await rules_bucket_.locate_volume());
    if (const std::optional<WebsiteRules>& rules = get_rules(); rules && !rules->find_redirect(request_, 0)) {
      S3Status sent = co_await send_page(request_, get_page_key(), 200);
      if (sent) co_return sent;
      const bucket::SettingsEpoch epoch = rules_bucket_.get_settings().epoch;
      FHV_TRY(co_return, co_await rules_bucket_.refresh_settings());
      if (rules_bucket_.get_settings().epoch == epoch) co_return co_await handle_error(std::move(sent.error()));
    } else {
      FHV_TRY(co_return, co_await rules_bucket_.refresh_settings());
    }
    if (!get_rules()) co_return make_s3_error(kNoSuchWebsite, "The bucket '{}' has no website.", request_.bucket);
    if (auto redirect = get_rules()->find_redirect(request_, 0)) co_return co_await send_redirect(std::move(*redirect));
    S3Status sent = co_await send_page(request_, get_page_key(), 200);
    if (sent) co_return sent;
    co_return co_await handle_error(std::move(sent.error()));
  }

 private:
  const std::optional<WebsiteRules>& get_rules() const { return rules_bucket_.get_settings().website; }
  bool names_directory() const { return request_.key.empty() || request_.key.ends_with('/'); }
  std::string get_page_key() const {
    return names_directory() ? request_.key + get_rules()->index_suffix : request_.key;
  }

  // Without `status`, it only finds out whether the page is readable.
  Task<S3Status> send_page(S3Request request, std::string key, std::optional<int> status) {
    if (!validate_object_key(key)) co_return translate_outcome(bucket::Outcome::no_such_object, request.bucket);
    request.key = std::move(key);
    // The query belongs to the page's scripts.
    request.query.clear();
    request.query_headers.clear();
    Context context{gateway_, exchange_, request, authentication_, request_id_};
    context.require_permission({"GetObject", request.key});
    context.bucket.edit_access().required_epoch = rules_bucket_.get_settings().epoch;
    context.bucket.edit_bill() = bill_;
    S3Status sent = co_await (status ? get_page(context, *status) : find_page(context));
    bill_ = context.bucket.edit_bill();
    co_return sent;
  }

  static Task<S3Status> find_page(Context& context) {
    const bucket::GetObject command{context.request.key, false};
    FHV_TRY(co_return, co_await context.bucket.execute(command));
    co_return S3Status();
  }

  // Precondition: the rules are current. Their read has also fetched the bucket's properties.
  Task<S3Status> send_redirect(HttpResponse response) {
    if (rules_bucket_.get_volume()->get_configuration().properties.is_suspended) co_return make_suspension_error();
    add_cors_headers(rules_bucket_.get_settings().cors_rules, *request_.http, response.headers);
    std::ignore = co_await exchange_.send_response(response);
    co_return S3Status();
  }

  Task<S3Status> handle_error(S3Error error) {
    const int status = error.kind.status;
    const bool is_missing = status == 403 || status == 404;
    // A location that starts with two slashes would name another host.
    if (is_missing && !names_directory() && !request_.key.starts_with('/')) {
      if (co_await send_page(request_, request_.key + '/' + get_rules()->index_suffix, std::nullopt)) {
        HttpResponse redirect{302};
        const std::string_view query = request_.http->get_query();
        redirect.headers.push_back(
            {"Location", fmt::format("/{}/{}{}", encode_percent(request_.key, true), query.empty() ? "" : "?", query)});
        co_return co_await send_redirect(std::move(redirect));
      }
    }
    if (auto redirect = get_rules()->find_redirect(request_, status))
      co_return co_await send_redirect(std::move(*redirect));
    if (is_missing && !get_rules()->error_key.empty()) {
      HttpRequest http = *request_.http;
      std::erase_if(http.headers,
                    [](const HttpHeader& header) { return header.name.starts_with("if-") || header.name == "range"; });
      S3Request request = request_;
      request.http = &http;
      if (co_await send_page(request, get_rules()->error_key, status)) co_return S3Status();
    }
    co_return std::unexpected(std::move(error));
  }

  Gateway& gateway_;
  HttpExchange& exchange_;
  const S3Request& request_;
  std::string_view request_id_;
  const Authentication authentication_ = make_anonymous_authentication();
  BucketHandle rules_bucket_{gateway_, authentication_.key, request_.bucket};
  RequestBill bill_;
};

}  // namespace

Task<S3Status> serve_website(Gateway& gateway, HttpExchange& exchange, const S3Request& request,
                             std::string_view request_id) {
  static Metric& request_count =
      get_metric(MetricType::counter, "fhv_s3_website_requests_total", "Requests for pages of websites");
  request_count.fetch_add(1, std::memory_order_relaxed);
  if (request.http->method != "GET" && request.http->method != "HEAD")
    co_return make_s3_error(kMethodNotAllowed, "A website does not support {}.", request.http->method);
  Site site(gateway, exchange, request, request_id);
  co_return co_await site.serve_request();
}

}  // namespace fhv::s3
