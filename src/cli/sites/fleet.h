#pragma once

// Asking several sites at once. Sites know nothing of each other, so a fleet exists only here and in the web
// page.

#include <functional>

#include "cli/sites/client.h"

namespace perch::cli {

Failure not_understood(const Json::exception& error);

struct Answers {
  // Both in the order of the fleet file.
  std::vector<std::pair<std::string, Json>> given;
  std::vector<std::pair<std::string, Failure>> missing;

  // A site whose answer `read` does not understand becomes a missing one.
  void read_each(const std::function<void(const std::string& site, Json& answer)>& read);

  // The sites' lists under `key` as one, each row with its `site`. Takes them out of the answers.
  Json join(const char* key);

  // [{site, reason}...]
  [[nodiscard]] Json unreachable() const;

  // A line for each missing site, after a line break.
  [[nodiscard]] std::string excuses() const;

  // Throws a Failure if what has been printed leaves out a site.
  void insist_on_all() const;
};

using SiteTask = std::function<Json(Client&)>;

// Each site on a thread of its own, with all the patience that it would get alone.
Answers in_each(const std::vector<security::SiteContext>& sites, const SiteTask& task);

// The same, but of several sites, one whose leader is not heard within the target's patience is given up.
Answers ask_each(const Target& target, const SiteTask& task);
Answers get_each(const Target& target, const std::string& path, const Query& query = {});

// "site-3/host-1" for a row of Answers::join().
std::string full_name(const Json& row, const char* key);

}  // namespace perch::cli
