#pragma once

// The answer to one `perch show`, which is joined from the sandbox's slices as text. It ends at the rows that
// were asked for, or sooner if it has become large or slow; its `next` then says where to go on.

#include <map>

#include <nlohmann/json.hpp>

#include "base/time.h"

namespace perch::host {

class Page {
 public:
  static constexpr size_t kMaxBytes = 256 << 10;  // it may pass this by one slice

  Page(Time now, std::string what, nlohmann::json arguments);

  // What to ask the sandbox next.
  [[nodiscard]] const std::string& what() const { return what_; }
  [[nodiscard]] const nlohmann::json& arguments() const { return arguments_; }

  // Returns whether the page is complete.
  bool add(Time now, nlohmann::json slice);

  [[nodiscard]] std::string text() const;

 private:
  void add_row(std::string& list, const nlohmann::json& row);

  std::string what_;
  nlohmann::json arguments_;
  Time close_at_;
  size_t rows_left_;
  size_t slices_ = 0;
  std::map<std::string, std::string> lists_;  // the rows of each, between commas
  nlohmann::json other_fields_;               // of the latest slice
  std::string last_prefix_;
};

}  // namespace perch::host
