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

 private:
  Client& client_;
  std::string path_;
  std::chrono::steady_clock::time_point renewed_at_ = std::chrono::steady_clock::now();
};

}  // namespace perch::cli
