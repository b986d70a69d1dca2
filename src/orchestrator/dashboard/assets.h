#pragma once

#include <string_view>

namespace fhv {

// The contents of index.html, index.css and index.js in this directory.
extern const std::string_view kDashboardHtml;
extern const std::string_view kDashboardCss;
extern const std::string_view kDashboardScript;
// The contents of ../openapi.yaml.
extern const std::string_view kOpenApiDescription;

}  // namespace fhv
