#include "cli/sites/fleet.h"

#include <future>

#include "cli/output.h"

namespace perch::cli {

Failure not_understood(const Json::exception& error) {
  return {Cause::failed, fmt::format("cannot understand the controller's answer: {}", error.what())};
}

void Answers::read_each(const std::function<void(const std::string& site, Json& answer)>& read) {
  for (auto& [site, answer] : std::exchange(given, {})) {
    try {
      read(site, answer);
      given.emplace_back(std::move(site), std::move(answer));
    } catch (const Json::exception& error) {
      missing.emplace_back(site, not_understood(error));
    }
  }
}

Json Answers::join(const char* key) {
  Json rows = Json::array();
  read_each([&](const std::string& site, Json& answer) {
    for (Json& row : answer.at(key)) row["site"] = site;
    for (Json& row : answer.at(key)) rows.push_back(std::move(row));
  });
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
    } catch (const Json::exception& error) {
      answers.missing.emplace_back(sites[i].name, not_understood(error));
    }
  }
  return answers;
}

Answers ask_each(const Target& target, const SiteTask& task) {
  const std::vector<security::SiteContext> sites = chosen_sites(target);
  return in_each(sites, [&](Client& client) {
    if (sites.size() > 1) client.hurry(from_seconds(target.patience_s));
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
