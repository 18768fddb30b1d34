#include <fmt/chrono.h>

#include "config/text.h"
#include "controller/api/handlers.h"
#include "security/token.h"

namespace perch::controller {
namespace {

constexpr uint64_t kMaxAuditRows = 1000;

Json principal_view(Cell& cell, const Principal& principal) {
  Json view{{"name", principal.name}, {"role", name_of(principal.access)}};
  if (const Customer* customer = cell.find(principal.customer)) view["customer"] = customer->name();
  return view;
}

}  // namespace

Response who_am_i(Cell& cell, const Principal& caller) { return ok(principal_view(cell, caller)); }

Answer get_ticket(const Call& call) { return ok({{"ticket", to_string(call.leader.receipts.issue())}}); }

Answer list_tokens(const Call& call) {
  std::map<std::string, Json> by_name;
  for (const auto& [hash, token] : call.leader.tokens.all()) {
    if (token.revoked) continue;
    Json& view = by_name[token.holder.name] = principal_view(call.cell(), token.holder);
    view["state"] = call.leader.tokens.is_suspended(token) ? "suspended" : "valid";
  }
  Json tokens = Json::array();
  for (auto& [name, view] : by_name) tokens.push_back(std::move(view));
  return ok({{"tokens", std::move(tokens)}});
}

Answer create_token(const Call& call) {
  const auto body = object_in(call.request, {"name", "role", "customer", "sha256"});
  if (!body) return body.error();
  const auto text = [&](const char* key) {
    return body->contains(key) && body->at(key).is_string() ? body->at(key).get<std::string>() : "";
  };
  const auto access = parse_access(text("role"));
  if (!security::is_name(text("name")))
    return invalid({"name", fmt::format("must be {}", security::kNameRule)});
  if (!access) return invalid({"role", "must be admin, provisioner, operator or customer"});
  if (!security::is_token_hash(text("sha256")))
    return invalid({"sha256", "must be 64 lower-case hexadecimal digits"});
  if ((*access == Access::customer) == text("customer").empty())
    return invalid({"customer", "is needed for the role customer, and for no other"});

  TokenRecord token{{text("name"), *access}};
  if (*access == Access::customer) {
    const Customer* customer = call.cell().find(text("customer"));
    if (!customer || customer->is_border()) return no_such_customer(call.cell(), text("customer"));
    token.holder.customer = customer->id;
  }
  const Result<> created = call.leader.tokens.create(text("sha256"), token);
  return created ? ok(principal_view(call.cell(), token.holder)) : conflict(created.error().message);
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
  return ok(principal_view(call.cell(), token->holder));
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
