#include "cli/operating/patch_log.h"

#include <cstring>
#include <filesystem>
#include <fstream>
#include <random>

#include <nlohmann/json.hpp>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "cli/access/secret_file.h"
#include "cli/failure.h"

namespace perch::cli {

NLOHMANN_JSON_SERIALIZE_ENUM(PatchLog::Stage, {{PatchLog::Stage::untouched, "untouched"},
                                               {PatchLog::Stage::taken, "taken"},
                                               {PatchLog::Stage::command_succeeded, "command_succeeded"},
                                               {PatchLog::Stage::done, "done"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PatchLog::Entry, stage, incarnation, was_drained)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PatchReport, site, outcome, reason, run, began_unix_ms,
                                                overran_s, patched, left, out_of_service, unchecked,
                                                roles_left_out, waves, longest_wave_s, longest_drain_s,
                                                customers, moves, moves_before, longest_pause_s,
                                                longest_paused, longest_outage_s, longest_out,
                                                resets_by_routers, resets_by_operators, other_resets)

PatchLog::PatchLog(std::string file, bool resume) : PatchLog(std::move(file)) {
  if (std::filesystem::exists(file_) != resume) {
    give_up(Cause::bad_input, "{} {}", file_,
            resume ? "does not exist, so there is nothing to resume"
                   : "is of an unfinished patch; give --resume, or delete it to start again");
  }
  stream_.reset(std::fopen(file_.c_str(), "ae"));
  if (!stream_) give_up(Cause::bad_input, "{}: {}", file_, std::strerror(errno));
  if (flock(fileno(stream_.get()), LOCK_EX | LOCK_NB) != 0)
    give_up(Cause::failed, "{} is in use by another patch", file_);
  if (const size_t cut = read(); cut != 0)
    std::filesystem::resize_file(file_, std::filesystem::file_size(file_) - cut);
  if (resume) return;
  nonce_ = fmt::format("-{:08x}", std::random_device()());
  append(nlohmann::json{{"nonce", nonce_}}.dump());
  sync_folder_of(file_);
}

std::vector<PatchReport> PatchLog::reports_in(const std::string& file) {
  PatchLog log(file);
  log.stream_.reset(std::fopen(file.c_str(), "re"));
  if (!log.stream_) give_up(Cause::bad_input, "{}: {}", file, std::strerror(errno));
  const bool is_abandoned = flock(fileno(log.stream_.get()), LOCK_SH | LOCK_NB) == 0;
  log.read();
  std::vector<PatchReport> reports;
  for (auto& [site, report] : log.reports_) {
    if (is_abandoned && report.outcome == "running") report.outcome = "killed";
    reports.push_back(report);
  }
  return reports;
}

std::set<std::pair<std::string, std::string>> PatchLog::nodes_done_in(const std::string& file) {
  if (!std::ifstream(file)) give_up(Cause::bad_input, "{}: {}", file, std::strerror(errno));
  PatchLog log(file);
  log.read();
  std::set<std::pair<std::string, std::string>> done;
  for (const auto& [place, entry] : log.entries_) {
    if (entry.stage == Stage::done) done.insert(place);
  }
  return done;
}

size_t PatchLog::read() {
  std::ifstream lines(file_);
  // Only its opening tells a part of the first line from somebody else's file.
  std::string_view opening = R"({"nonce":"-)";
  for (std::string line; std::getline(lines, line); opening = "{") {
    if (lines.eof() && line.starts_with(opening.substr(0, line.size()))) return line.size();
    try {
      const auto json = nlohmann::json::parse(line);
      if (json.contains("nonce")) {
        nonce_ = json.at("nonce");
      } else if (json.contains("report")) {
        const PatchReport report = json.at("report");
        reports_[report.site] = report;
      } else if (json.contains("finished")) {
        reports_.erase(json.at("finished").get<std::string>());
        std::erase_if(entries_, [&](const auto& each) {
          return each.first.first == json.at("finished").get<std::string>();
        });
      } else {
        Entry& entry = entries_[{json.at("site"), json.at("node")}] = json.get<Entry>();
        entry.command = json.value("command", "");
      }
    } catch (const nlohmann::json::exception&) {
      give_up(Cause::bad_input, "{} has a line that `perch patch` did not write: {:?}", file_, line);
    }
  }
  return 0;
}

PatchLog::Entry PatchLog::find(const std::string& site, const std::string& node) const {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find({site, node});
  return found == entries_.end() ? Entry{} : found->second;
}

void PatchLog::record(const std::string& site, const std::string& node, const Entry& entry) {
  const std::scoped_lock lock(mutex_);
  nlohmann::json json = entries_[{site, node}] = entry;
  json.update({{"site", site}, {"node", node}});
  if (!entry.command.empty()) json["command"] = entry.command;
  append(json.dump());
}

std::optional<PatchReport> PatchLog::find_report(const std::string& site) const {
  const std::scoped_lock lock(mutex_);
  const auto found = reports_.find(site);
  return found == reports_.end() ? std::nullopt : std::optional(found->second);
}

void PatchLog::record(const PatchReport& report) {
  const std::scoped_lock lock(mutex_);
  PatchReport& kept = reports_[report.site];
  if (kept == report) return;
  kept = report;
  // To a `perch` that knows of no reports, this is the entry of a node that needs nothing more.
  nlohmann::json json = Entry{.stage = Stage::done};
  json.update({{"site", report.site}, {"node", ""}, {"report", report}});
  append(json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

void PatchLog::forget(const std::string& site) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(entries_, [&](const auto& each) { return each.first.first == site; });
  reports_.erase(site);
  append(nlohmann::json{{"finished", site}}.dump());
}

bool PatchLog::awaits_restart(const std::string& site) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(entries_, [&](const auto& each) {
    return each.first.first == site && each.second.stage == Stage::command_succeeded;
  });
}

std::optional<std::string> PatchLog::unfinished_site_beside(const std::set<std::string>& sites) const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [place, entry] : entries_) {
    if (entry.stage == Stage::untouched || sites.contains(place.first)) continue;
    // The last release notes no outcome.
    const auto report = reports_.find(place.first);
    const std::string outcome = report == reports_.end() ? "" : report->second.outcome;
    if (entry.stage != Stage::done || (!outcome.empty() && outcome != "finished")) return place.first;
  }
  return std::nullopt;
}

bool PatchLog::has_touched_a_node() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(entries_,
                             [](const auto& each) { return each.second.stage != Stage::untouched; });
}

void PatchLog::append(const std::string& line) {
  // Nothing may follow a line that was cut short.
  if (write_error_ == 0 && (std::fputs((line + '\n').c_str(), stream_.get()) == EOF ||
                            std::fflush(stream_.get()) != 0 || fsync(fileno(stream_.get())) != 0))
    write_error_ = errno;
  if (write_error_ != 0) give_up(Cause::failed, "cannot write {}: {}", file_, std::strerror(write_error_));
}

std::string PatchLog::id() const {
  std::string boot;
  struct stat file {};
  if (!(std::ifstream("/proc/sys/kernel/random/boot_id") >> boot) || fstat(fileno(stream_.get()), &file) != 0)
    give_up(Cause::failed, "cannot tell {} from other machines' files: {}", file_, std::strerror(errno));
  return fmt::format("{:.18}-{:x}-{:x}{}", boot, file.st_dev, file.st_ino, nonce_);
}

void PatchLog::remove() const { std::filesystem::remove(file_); }

}  // namespace perch::cli
