#pragma once

#include "cli/sites/client.h"

namespace perch::cli {

// A patch's hold on a site, which keeps every other patch out. It lapses unless it is renewed.
class SiteClaim {
 public:
  // Throws a Failure if another has it.
  SiteClaim(Client& client, const std::string& id, const std::string& note);
  SiteClaim(const SiteClaim&) = delete;
  ~SiteClaim();

  // Both throw a Failure if it has lapsed.
  void renew();
  void renew_now_and_then();

  // For the site to keep. It goes with the next renewal.
  void set_report(Json report) { report_ = std::move(report); }

  // From now on it does not lapse until these nodes have restarted. Throws a Failure if it has lapsed
  // already.
  void announce_commands(const std::vector<std::string>& nodes);

  // Leaves it with the site at the end, for a command that may yet do its work.
  void keep() { is_kept_ = true; }

  // The patch is through, and cannot be resumed. What it has skipped is the operator's affair.
  void finish() { is_finished_ = true; }

 private:
  Client& client_;
  std::string path_;
  Json report_;
  bool is_kept_ = false;
  bool is_finished_ = false;
  std::chrono::steady_clock::time_point renewed_at_ = std::chrono::steady_clock::now();
};

}  // namespace perch::cli
