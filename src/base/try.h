#pragma once

#include <expected>
#include <utility>

// Evaluate `expression`, a std::expected, and leave the function with its error. `exit` is `return` or `co_return`.
#define FHV_TRY(exit, expression) \
  if (auto try_result = (expression); !try_result) exit std::unexpected(std::move(try_result.error()))
// Also declares `name` as a reference to the value.
#define FHV_TRY_VALUE(exit, name, expression)                                 \
  auto name##_result = (expression);                                          \
  if (!name##_result) exit std::unexpected(std::move(name##_result.error())); \
  [[maybe_unused]] auto& name = *name##_result  // NOLINT(bugprone-macro-parentheses)
