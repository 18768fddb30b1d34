// Tokens and the audit log.

#include "cli/access/secret_file.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/sites/fleet.h"
#include "security/token.h"

namespace perch::cli {

void create_token(const Arguments& arguments) {
  Client client(arguments.api);
  security::SiteContext holder = client.site();
  holder.token = security::new_token();
  Json request{
      {"name", arguments.name}, {"role", arguments.role}, {"sha256", security::hash_token(holder.token)}};
  if (!arguments.customer.empty()) request["customer"] = arguments.customer;
  if (arguments.expires_in_s != 0) request["expires_in_s"] = static_cast<uint64_t>(arguments.expires_in_s);

  // First, so that no token can come to exist that nobody has.
  create_private_file(arguments.file, security::print_context({holder}));
  try {
    const Json token = client.post("/v1/tokens", request.dump());
    if (arguments.json) return print_change(arguments, token);
  } catch (const Failure& failure) {
    if (failure.cause != Cause::outcome_unknown) std::filesystem::remove(arguments.file);
    throw;
  }
  fmt::print(
      "{2}token {0} created, and written to {1} only. Its holder runs:\n\n  export PERCH_CONFIG={1}\n  perch "
      "whoami\n",
      arguments.name, arguments.file, site_label(arguments.api));
}

void revoke_token(const Arguments& arguments) {
  const Json answer = Client(arguments.api).remove(token_path(arguments.name));
  print_change(arguments, answer,
               fmt::format("token {} {}", arguments.name,
                           answer.at("deleted") == true ? "revoked" : "does not exist"));
  if (!arguments.json && answer.contains("in_node_file")) {
    fmt::print(
        "The controllers note that beside their node.yaml. Delete admin_token_sha256 from any copy of those "
        "files, or controllers that are all installed anew from it will take this token for a new site's.\n");
  }
}

void reinstate_token(const Arguments& arguments) {
  const Json answer = Client(arguments.api).post(token_path(arguments.name) + "/reinstate", "");
  print_change(arguments, answer, fmt::format("token {} works", arguments.name));
}

void who_am_i(const Arguments& arguments) {
  std::vector<Column> columns{{"NAME", "name"}, {"ROLE", "role"}, {"CUSTOMER", "customer"}, expiry_column()};
  if (!is_fleet(arguments.api)) {
    const Json answer = Client(arguments.api).get("/v1/whoami");
    return arguments.json ? print_json(answer) : Table(columns).print(Json::array({answer}));
  }
  Answers answers = ask_each(arguments.api, [](Client& client) {
    return Json{{"you", Json::array({client.get("/v1/whoami")})}};
  });
  const Json sites = answers.join("you");
  columns.insert(columns.begin(), {"SITE", "site"});
  arguments.json ? print_json({{"sites", sites}, {"unreachable", answers.unreachable()}})
                 : Table(columns).print(sites);
  answers.insist_on_all();
}

void audit(const Arguments& arguments) {
  Client client(arguments.api);
  Json entries = Json::array();
  for (bool more = true; more;) {
    const Json page =
        client.get("/v1/audit", {{"after", entries.empty() ? "0" : text_at(entries.back(), "sequence")}});
    entries.insert(entries.end(), page.at("entries").begin(), page.at("entries").end());
    more = page.at("more");
  }
  if (arguments.json) return print_json({{"entries", entries}});
  Table({{"TIME", "time"},
         {"WHO", "who"},
         {"ROLE", "role"},
         {"FROM", "from"},
         {"STATUS", "status"},
         {"REQUEST", "request"}})
      .print(entries);
}

}  // namespace perch::cli
