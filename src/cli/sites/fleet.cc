#include "cli/sites/fleet.h"

#include <future>

#include "cli/output.h"

namespace perch::cli {

Json Answers::join(const char* key) {
  Json rows = Json::array();
  for (auto& [site, answer] : given) {
    for (Json& row : answer.at(key)) rows.emplace_back(std::move(row))["site"] = site;
  }
  return rows;
}

Json Answers::unreachable() const {
  Json sites = Json::array();
  for (const auto& [site, failure] : missing) sites.push_back({{"site", site}, {"reason", failure.message}});
  return sites;
}

std::string Answers::excuses() const {
  std::string text;
  for (const auto& [site, failure] : missing)
    text += fmt::format("\n  {}{}: {}", site, failure.cause == Cause::refused ? " is unreachable" : "",
                        failure.message);
  return text;
}

void Answers::insist_on_all() const {
  if (missing.empty()) return;
  give_up(Cause::failed, "this leaves out {} of {} sites{}", missing.size(), missing.size() + given.size(),
          excuses());
}

Answers in_each(const std::vector<security::SiteContext>& sites, const SiteTask& task) {
  std::vector<std::future<Json>> pending;
  for (const security::SiteContext& site : sites) {
    pending.push_back(std::async(std::launch::async, [&] {
      Client client(site);
      return task(client);
    }));
  }
  Answers answers;
  for (size_t i = 0; i < sites.size(); ++i) {
    try {
      answers.given.emplace_back(sites[i].name, pending[i].get());
    } catch (const Failure& failure) {
      answers.missing.emplace_back(sites[i].name, failure);
    }
  }
  return answers;
}

Answers ask_each(const Target& target, const SiteTask& task) {
  return in_each(chosen_sites(target), [&](Client& client) {
    client.hurry(from_seconds(target.patience_s));
    return task(client);
  });
}

Answers get_each(const Target& target, const std::string& path, const Query& query) {
  return ask_each(target, [&](Client& client) { return client.get(path, query); });
}

std::string full_name(const Json& row, const char* key) {
  return row.contains("site") ? text_at(row, "site") + "/" + text_at(row, key) : text_at(row, key);
}

}  // namespace perch::cli
