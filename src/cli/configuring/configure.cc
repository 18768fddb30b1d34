// Commands that read config, and delete it.

#include "cli/commands.h"
#include "cli/configuring/config_file.h"
#include "cli/configuring/reflector.h"
#include "cli/output.h"
#include "cli/sites/locate.h"
#include "config/document.h"

namespace perch::cli {
namespace {

config::Document document_of(const Json& stored) {
  auto document = config::parse_document(stored.dump());
  if (!document) {
    give_up(Cause::failed,
            "this release of perch cannot read the site's config ({}); --json prints it as it is",
            to_string(document.error()));
  }
  return std::move(*document);
}

void print_deleted(const Arguments& arguments, const std::string& path, std::string_view what) {
  const Json answer = Client(arguments.api).remove(path);
  print_change(arguments, answer,
               fmt::format("{} {}", what, answer.value("deleted", true) ? "deleted" : "does not exist"));
}

// If the search for it has left several sites, none has it.
void delete_located(const Arguments& arguments, const std::string& path, std::string_view what) {
  if (!is_fleet(arguments.api)) return print_deleted(arguments, path, what);
  arguments.json ? print_json({{"deleted", false}}) : fmt::print("{} does not exist\n", what);
}

}  // namespace

void get_customer(const Arguments& arguments) {
  const Json customer = Client(arguments.api).get(customer_path(arguments.customer));
  if (arguments.json) return print_json(customer);
  fmt::print("# revision {} stored, {} in effect; {} on {}\n{}", text_at(customer, "revision"),
             text_at(customer, "revision_in_effect"), text_at(customer, "state"), text_at(customer, "owner"),
             to_yaml(document_of({{"based_on", customer.at("revision")},
                                  {"customers", Json::array({customer.at("config")})}})));
}

void get_site(const Arguments& arguments) {
  const Json site = Client(arguments.api).get("/v1/site");
  if (arguments.json) return print_json(site);
  fmt::print("# revision {} stored; customers that do not run it yet: {}\n{}", text_at(site, "revision"),
             text_at(site, "customers_behind"),
             to_yaml(document_of({{"based_on", site.at("revision")}, {"site", site.at("config")}})));
}

void get_config(const Arguments& arguments) {
  const Json document = Client(arguments.api).get("/v1/config");
  arguments.json ? print_json(document) : fmt::print("{}", to_yaml(document_of(document)));
}

void delete_customer(const Arguments& arguments) {
  delete_located(arguments, customer_path(arguments.customer), "customer " + arguments.customer);
}

void delete_site(const Arguments& arguments) { print_deleted(arguments, "/v1/site", "site"); }

void delete_node(const Arguments& arguments) {
  Arguments located = arguments;
  locate_node(located.api, located.node, Intent::remove);
  delete_located(located, node_path(located.node), "node " + located.node);
}

void reflector_config(const Arguments& arguments) {
  if (arguments.daemon == "openbgpd" && !arguments.despite_lost_withdrawals) {
    give_up(Cause::failed,
            "OpenBGPD 7.7 ignores every withdrawal of a VPN route, so dead routes would stay for good. Use "
            "another daemon, or give --despite-lost-withdrawals for a version that you have tested");
  }
  config::Document document = arguments.file.empty() ? document_of(Client(arguments.api).get("/v1/config"))
                                                     : read_config(arguments.file).document;
  const auto has_password = [](const config::BorderPeer& peer) { return !peer.md5_password.empty(); };
  if (arguments.file.empty() && document.site && document.site->borders &&
      std::ranges::any_of(document.site->borders->peers, has_password))
    document = document_of(Client(arguments.api).get("/v1/backup"));  // nothing else shows passwords
  fmt::print("{}", reflector_config(arguments.daemon, document, arguments.reflector));
}

}  // namespace perch::cli
