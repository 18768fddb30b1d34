#pragma once

// Keeps a site small enough for `perch restore` to read its backup, and for a new leader to load it.

#include <unordered_map>

#include "config/size.h"
#include "controller/catalog/target_users.h"
#include "controller/site/cell.h"

namespace perch::controller {

class SiteSize {
 public:
  explicit SiteSize(const Cell& cell) : cell_(cell) {}

  // What edits do to the size.
  struct Growth {
    config::Size total;
    std::unordered_map<std::string, config::Size> customers;  // zero for those that are deleted
  };

  // Refuses only growth, so that a site that is too large already can shrink.
  Result<Growth, config::Problem> check(std::span<const CustomerEdit> edits);
  void store(const Growth& growth);

 private:
  void measure_all();

  const Cell& cell_;
  config::Size total_;
  std::unordered_map<std::string, config::Size> customers_;  // measured at the first edit
};

}  // namespace perch::controller
