#include "cli/operating/site_claim.h"

namespace perch::cli {
namespace {

constexpr Duration kRenewalInterval = 3s;

}  // namespace

SiteClaim::SiteClaim(Client& client, const std::string& id, const std::string& note)
    : client_(client), path_("/v1/patch/" + id) {
  client_.post(path_, Json{{"note", note}}.dump());
}

SiteClaim::~SiteClaim() {
  try {
    if (is_kept_ && !is_finished_) return;
    if (client_.remove(path_).at("deleted") == false && is_finished_)
      client_.remove(path_, {{"force", "true"}});
  } catch (const Failure& failure) {
    fmt::print(stderr, "{}: the claim on it is left to lapse: {}\n", client_.site().name, failure.message);
  }
}

void SiteClaim::renew() {
  client_.ask(path_ + "/renew", report_.is_null() ? Json::object() : Json{{"report", report_}});
  renewed_at_ = std::chrono::steady_clock::now();
}

void SiteClaim::announce_commands(const std::vector<std::string>& nodes) {
  client_.post(path_ + "/commands", Json{{"nodes", nodes}}.dump());
}

void SiteClaim::renew_now_and_then() {
  if (std::chrono::steady_clock::now() >= renewed_at_ + kRenewalInterval) renew();
}

}  // namespace perch::cli
