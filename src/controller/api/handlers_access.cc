#include <fmt/chrono.h>

#include "config/text.h"
#include "controller/api/handlers.h"
#include "security/token.h"

namespace perch::controller {
namespace {

constexpr uint64_t kMaxAuditRows = 1000;

constexpr uint64_t kLongestLifeS = 10 * 366 * 86'400;

Json principal_view(Cell& cell, const TokenRecord& token) {
  const Principal& principal = token.holder;
  Json view{{"name", principal.name}, {"role", name_of(principal.access)}};
  if (const Customer* customer = cell.find(principal.customer)) view["customer"] = customer->name();
  if (token.lifetime) view["expires_unix_s"] = token.lifetime->until;
  return view;
}

}  // namespace

Response who_am_i(LeaderState& leader, const Request& request) {
  const TokenRecord* token = leader.tokens.find(request.token);
  return ok(principal_view(leader.cell, {.holder = request.caller,
                                         .lifetime = token != nullptr ? token->lifetime : std::nullopt}));
}

Answer get_ticket(const Call& call) { return ok({{"ticket", to_string(call.leader.receipts.issue())}}); }

Answer list_tokens(const Call& call) {
  std::map<std::string, Json> by_name;
  for (const auto& [hash, token] : call.leader.tokens.all()) {
    if (token.revoked) continue;
    Json& view = by_name[token.holder.name] = principal_view(call.cell(), token);
    view["state"] = call.leader.tokens.has_expired(token)    ? "expired"
                    : call.leader.tokens.is_suspended(token) ? "suspended"
                                                             : "valid";
  }
  Json tokens = Json::array();
  for (auto& [name, view] : by_name) tokens.push_back(std::move(view));
  return ok({{"tokens", std::move(tokens)}});
}

Answer create_token(const Call& call) {
  const auto body = object_in(call.request, {"name", "role", "customer", "sha256", "expires_in_s"});
  if (!body) return body.error();
  const auto text = [&](const char* key) {
    return body->contains(key) && body->at(key).is_string() ? body->at(key).get<std::string>() : "";
  };
  const auto access = parse_access(text("role"));
  if (!security::is_name(text("name")))
    return invalid({"name", fmt::format("must be {}", security::kNameRule)});
  if (!access) return invalid({"role", "must be admin, provisioner, operator, reader or customer"});
  if (!security::is_token_hash(text("sha256")))
    return invalid({"sha256", "must be 64 lower-case hexadecimal digits"});
  if ((*access == Access::customer) == text("customer").empty())
    return invalid({"customer", "is needed for the role customer, and for no other"});

  TokenRecord token{{text("name"), *access}};
  if (body->contains("expires_in_s")) {
    const Json& life_s = body->at("expires_in_s");
    if (!life_s.is_number_unsigned() || life_s == 0 || life_s > kLongestLifeS)
      return invalid({"expires_in_s", "must be a whole number of seconds, from 1 up to ten years"});
    const int64_t now = call.leader.options.wall_clock();
    token.lifetime = {now, now + life_s.get<int64_t>()};
  }
  if (*access == Access::customer) {
    const Customer* customer = call.cell().find(text("customer"));
    if (!customer || customer->is_border()) return no_such_customer(call.cell(), text("customer"));
    token.holder.customer = customer->id;
  }
  const Result<> created = call.leader.tokens.create(text("sha256"), token);
  if (!created) return conflict(created.error().message);
  return ok(principal_view(call.cell(), call.leader.tokens.all().at(text("sha256"))));
}

Answer revoke_token(const Call& call) {
  const bool is_in_node_file = call.leader.tokens.is_in_node_file(call.names[0]);
  const Result<bool> revoked = call.leader.tokens.revoke(call.names[0]);
  if (!revoked) return conflict(revoked.error().message);
  Json view{{"deleted", *revoked}};
  if (is_in_node_file) view["in_node_file"] = true;
  return ok(view);
}

Answer reinstate_token(const Call& call) {
  const TokenRecord* token = call.leader.tokens.reinstate(call.names[0]);
  if (!token) return not_found(fmt::format("there is no token {}", config::abridged(call.names[0])));
  if (call.leader.tokens.has_expired(*token))
    return conflict(fmt::format("token {} has expired; create another", token->holder.name));
  return ok(principal_view(call.cell(), *token));
}

Answer list_audit(const Call& call) {
  const auto after =
      call.argument("after").empty() ? 0 : config::parse_number(call.argument("after"), UINT64_MAX);
  if (!after) return invalid({"after", "must be a number"});
  const auto& records = call.leader.audit.records();
  Json entries = Json::array();
  auto next = records.upper_bound(*after);
  for (; next != records.end() && entries.size() < kMaxAuditRows; ++next) {
    const AuditRecord& record = next->second;
    entries.push_back({{"sequence", next->first},
                       {"time", fmt::format("{:%FT%TZ}", fmt::gmtime(static_cast<time_t>(record.unix_s)))},
                       {"who", record.who},
                       {"role", record.role},
                       {"from", record.from},
                       {"request", record.what},
                       {"status", record.status}});
  }
  return ok({{"entries", std::move(entries)}, {"more", next != records.end()}});
}

}  // namespace perch::controller
