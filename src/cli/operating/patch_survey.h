#pragma once

// What `perch patch` is to do, and in which order.

#include "cli/commands.h"
#include "cli/operating/shell.h"

namespace perch::cli {

using Names = std::vector<std::string>;

inline bool has(const Names& names, const std::string& name) { return std::ranges::count(names, name) != 0; }

inline bool is_left_drained(const Json& node) {
  return node.value("drain", Json::object()).value("for_patch", false);
}

struct Site {
  Client client;
  std::vector<Json> nodes;  // to be patched, in that order
  std::vector<Json> later;  // for another run: those of other racks, or of roles that an earlier run chose
  std::vector<Json> of_other_roles;
  Names skipped;  // as they were given
  Names excused;
  Names left_out;  // those, and the nodes of other roles and racks
  bool has_named_unrated = false;
  std::string build;  // with which each node must return; empty if any will do

  [[nodiscard]] const std::string& name() const { return client.site().name; }
};

// What an operator's command is told of one node of a wave.
Placeholders placeholders_of(const Site& site, const Json& node, const Names& wave);

// Throws a Failure unless every site answers and can work with the build that is to be installed, the options
// choose some nodes, and the commands can be run for each.
std::vector<Site> survey(const Arguments& arguments);

// `until` is empty if there is no window.
void list_steps(const Arguments& arguments, std::vector<Site>& sites, const std::string& until);

}  // namespace perch::cli
