#pragma once

// What `perch patch` is to do, and in which order.

#include "cli/commands.h"

namespace perch::cli {

using Names = std::vector<std::string>;

inline bool has(const Names& names, const std::string& name) { return std::ranges::count(names, name) != 0; }

inline bool is_left_drained(const Json& node) {
  return node.value("drain", Json::object()).value("for_patch", false);
}

struct Site {
  Client client;
  std::vector<Json> nodes;  // to be patched, in that order
  Names skipped;            // as they were given
  Names excused;
  Names left_out;  // those, and the nodes of other roles
  bool has_named_unrated = false;
  std::string build;  // with which each node must return; empty if any will do

  [[nodiscard]] const std::string& name() const { return client.site().name; }
};

// Throws a Failure unless every site answers, and can work with the build that is to be installed.
std::vector<Site> survey(const Arguments& arguments);

void list_steps(const Arguments& arguments, std::vector<Site>& sites);

}  // namespace perch::cli
