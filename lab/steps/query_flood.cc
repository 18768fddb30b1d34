#include "lab/steps/query_flood.h"

#include "lab/model/addresses.h"
#include "lab/operator/terminal.h"
#include "security/token.h"

namespace perch::lab {
namespace {

// Requests are sent on time whether or not the earlier ones have been answered, up to so many at once.
constexpr uint64_t kMaxClients = 300;
constexpr Duration kElection = 10s;
constexpr Duration kStopCheck = 100ms;

}  // namespace

Result<std::unique_ptr<QueryFlood>> QueryFlood::start(Desk& desk, const step::Flood& flood) {
  security::SiteContext site = desk.sites[flood.customer.site];
  site.token = security::new_token();
  const std::string hash = security::hash_token(site.token);
  const Json token{{"name", "flood-" + hash.substr(0, 8)},
                   {"role", "customer"},
                   {"customer", desk.plan.customer(desk.plan.index_of(flood.customer)).local_name},
                   {"sha256", hash}};
  const Answer answer =
      desk.apis[flood.customer.site].insist(post("/v1/tokens", token), patience_for(kElection));
  if (!answer.ok()) return fail("no token for the customer: {}", answer.problem);
  return std::unique_ptr<QueryFlood>(new QueryFlood(desk, site, flood));
}

QueryFlood::QueryFlood(Desk& desk, const security::SiteContext& site, const step::Flood& flood)
    : desk_(desk),
      api_(site),
      controllers_(static_cast<uint32_t>(site.api.size())),
      customer_(desk.plan.customer(desk.plan.index_of(flood.customer)).local_name),
      began_(desk.clock.now()),
      per_s_(static_cast<double>(flood.pps)) {
  while (clients_.size() < std::min(flood.pps, kMaxClients))
    clients_.emplace_back([this](const std::stop_token& stop) { ask(stop); });
}

// Every other request starts where the routes of a `heavy` flood are.
void QueryFlood::ask(const std::stop_token& stop) {
  for (;;) {
    const uint64_t turn = turns_++;
    const Duration due = began_ + from_seconds(static_cast<double>(turn) / per_s_);
    while (desk_.clock.now() < due && !stop.stop_requested())
      std::this_thread::sleep_for(std::min(due - desk_.clock.now(), kStopCheck));
    if (stop.stop_requested()) return;
    const std::string path =
        fmt::format("/v1/customers/{}/show/routes?limit=500{}", customer_,
                    turn % 2 == 0 ? "" : fmt::format("&after={}/15", Ipv4Address{kFirstMarker}));
    const int status = api_.status_at(static_cast<uint32_t>(turn % controllers_), {.path = path});
    ++(status == 200 ? answered_ : status == 429 ? rate_limited_ : failed_);
  }
}

Result<> QueryFlood::stop() {
  for (std::jthread& client : clients_) client.request_stop();
  clients_.clear();
  say_at(desk_.clock.now(), "queries of {}: {} answered, {} rate-limited, {} failed", customer_,
         answered_.load(), rate_limited_.load(), failed_.load());
  if (answered_ == 0) return fail("none of its queries was answered");
  return Ok{};
}

}  // namespace perch::lab
