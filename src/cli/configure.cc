// Commands that read and change config.

#include <cstring>
#include <fstream>
#include <iostream>
#include <set>
#include <sstream>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/progress.h"
#include "cli/reflector.h"
#include "config/document.h"

namespace perch::cli {
namespace {

struct ConfigFile {
  std::string name;
  std::string text;
  config::Document document;

  [[noreturn]] void refuse(uint32_t line, std::string_view message) const {
    give_up(Cause::bad_input, "{}{}: {}", name, line == 0 ? "" : fmt::format(":{}", line), message);
  }
};

ConfigFile read_config(const std::string& path) {
  std::ifstream stream(path == "-" ? "/dev/null" : path);
  if (!stream) give_up(Cause::bad_input, "{}: {}", path, std::strerror(errno));
  std::ostringstream text;
  text << (path == "-" ? std::cin : stream).rdbuf();
  ConfigFile file{path == "-" ? "<stdin>" : path, std::move(text).str()};
  auto document = config::parse_document(file.text);
  if (!document) file.refuse(document.error().line, to_string(document.error()));
  file.document = std::move(*document);
  return file;
}

config::Document document_of(const Json& stored) {
  auto document = config::parse_document(stored.dump());
  if (!document) {
    give_up(Cause::failed,
            "this release of perch cannot read the site's config ({}); --json prints it as it is",
            to_string(document.error()));
  }
  return std::move(*document);
}

void print_applied(const Json& answer, bool dry_run) {
  const char* would = dry_run ? "would be " : "";
  if (const std::string site = answer.value("site", "unchanged"); site != "unchanged")
    fmt::print("site {}{}\n", would, site);
  for (const char* outcome : {"created", "changed"}) {
    for (const std::string name : answer.at(outcome)) fmt::print("customer {} {}{}\n", name, would, outcome);
  }
  fmt::print("{} created, {} changed, {} unchanged; {}\n", answer.at("created").size(),
             answer.at("changed").size(), text_at(answer, "unchanged"),
             dry_run ? "nothing was stored" : "stored as of revision " + text_at(answer, "revision"));
}

// The customers that a document touches, and that do not yet run it or something later.
struct Laggards {
  uint64_t of = 0;
  std::vector<Json> customers;
};

Laggards find_laggards(Client& client, const config::Document& document, uint64_t revision) {
  std::set<std::string> unseen;
  for (const config::Customer& customer : document.customers) unseen.insert(customer.name);
  Laggards laggards;
  const Json answer = client.get("/v1/customers");
  for (const Json& customer : answer.at("customers")) {
    if (unseen.erase(customer.at("name")) == 0 && !document.site) continue;
    ++laggards.of;
    if (customer.at("revision_in_effect") < std::min(customer.at("revision").get<uint64_t>(), revision))
      laggards.customers.push_back(customer);
  }
  if (!unseen.empty()) give_up(Cause::failed, "customer {} has been deleted meanwhile", *unseen.begin());
  return laggards;
}

void wait_until_in_effect(Client& client, const config::Document& document, uint64_t revision,
                          double timeout_s) {
  Progress progress(timeout_s);
  Laggards laggards;
  const bool in_time = progress.wait([&] {
    laggards = find_laggards(client, document, revision);
    if (laggards.customers.empty()) return true;
    progress.show(laggards.of - laggards.customers.size(), laggards.of, "in effect");
    return false;
  });
  if (in_time) return;
  std::string detail;
  for (const Json& customer :
       std::span(laggards.customers).first(std::min<size_t>(laggards.customers.size(), 20))) {
    detail += fmt::format("\n  {}: {}", text_at(customer, "name"),
                          text_at(customer, customer.contains("problem") ? "problem" : "state"));
  }
  give_up(Cause::failed, "the config is stored, but not yet in effect after {} s; see `perch status`{}",
          timeout_s, detail);
}

void print_deleted(const Arguments& arguments, const std::string& path, std::string_view what) {
  const Json answer = Client(arguments.api).remove(path);
  if (arguments.json) return print_json(answer);
  fmt::print("{} {}\n", what, answer.value("deleted", true) ? "deleted" : "does not exist");
}

}  // namespace

void apply(const Arguments& arguments) {
  const ConfigFile file = read_config(arguments.file);
  Client client(arguments.api);
  Json answer;
  try {
    answer = client.post("/v1/apply", file.text, arguments.dry_run);
  } catch (const Failure& failure) {
    if (failure.cause != Cause::bad_input) throw;
    file.refuse(config::line_of(file.text, failure.path), failure.message);
  }
  arguments.json ? print_json(answer) : print_applied(answer, arguments.dry_run);
  if (!arguments.wait) return;
  wait_until_in_effect(client, file.document, answer.at("revision"), arguments.timeout_s);
  if (!arguments.json) fmt::print("in effect\n");
}

void get_customer(const Arguments& arguments) {
  const Json customer = Client(arguments.api).get(customer_path(arguments.customer));
  if (arguments.json) return print_json(customer);
  fmt::print("# revision {} stored, {} in effect; {} on {}\n{}", text_at(customer, "revision"),
             text_at(customer, "revision_in_effect"), text_at(customer, "state"), text_at(customer, "owner"),
             to_yaml(document_of({{"customers", Json::array({customer.at("config")})}})));
}

void get_site(const Arguments& arguments) {
  const Json site = Client(arguments.api).get("/v1/site");
  if (arguments.json) return print_json(site);
  fmt::print("# revision {} stored; customers that do not run it yet: {}\n{}", text_at(site, "revision"),
             text_at(site, "customers_behind"), to_yaml(document_of({{"site", site.at("config")}})));
}

void get_config(const Arguments& arguments) {
  const Json document = Client(arguments.api).get("/v1/config");
  arguments.json ? print_json(document) : fmt::print("{}", to_yaml(document_of(document)));
}

void delete_customer(const Arguments& arguments) {
  print_deleted(arguments, customer_path(arguments.customer), "customer " + arguments.customer);
}

void delete_site(const Arguments& arguments) { print_deleted(arguments, "/v1/site", "site"); }

void delete_node(const Arguments& arguments) {
  print_deleted(arguments, node_path(arguments.node), "node " + arguments.node);
}

void reflector_config(const Arguments& arguments) {
  const config::Document document = arguments.file.empty()
                                        ? document_of(Client(arguments.api).get("/v1/config"))
                                        : read_config(arguments.file).document;
  fmt::print("{}", reflector_config(arguments.daemon, document, arguments.reflector));
}

}  // namespace perch::cli
