#include "lab/scenario/parse.h"

#include <algorithm>
#include <fstream>
#include <functional>
#include <sstream>

#include <absl/strings/ascii.h>

#include "lab/scenario/parse_names.h"
#include "lab/scenario/parse_steps.h"
#include "lab/scenario/report_keys.h"
#include "security/yaml_document.h"

namespace perch::lab {
namespace {

constexpr uint64_t kMaxRoutes = 10'000'000;
constexpr uint64_t kMaxSessions = 1000;
constexpr uint64_t kMinHoldS = 3;  // RFC 4271, 4.2

FleetSpec parse_fleet(const Value& value) {
  const Fields fields(
      value, {"sites", "controllers", "io_nodes", "hosts", "host_memory_mb", "racks", "port",
              "cores_per_node", "io_cores", "forwarding", "backbone", "border_pairs", "foreign_rds"});
  FleetSpec fleet;
  fields.read("sites", fleet.sites, 1, kMaxSites);
  fields.read("controllers", fleet.controllers, 1, 9);
  fields.read("io_nodes", fleet.io_nodes, 1, kMaxNodesOfRole);
  fields.read("hosts", fleet.hosts, 1, kMaxNodesOfRole);
  fields.read("host_memory_mb", fleet.host_memory_mb, 1, 1 << 24);
  fields.read("racks", fleet.racks, 1, 1000);
  fields.read("cores_per_node", fleet.cores_per_node, 1, 1024);
  fleet.io_cores = fleet.cores_per_node;
  fields.read("io_cores", fleet.io_cores, 1, 1024);
  if (const Value* port = fields.find("port")) fleet.port = port->choice<IoPort>({"udp", "xdp"});
  if (const Value* forwarding = fields.find("forwarding"))
    fleet.forwarding = forwarding->choice<bool>({"gate", "host"}) ? "host" : "gate";
  if (const Value* backbone = fields.find("backbone"))
    fleet.backbone = backbone->choice<Backbone>({"direct", "borders", "asbrs", "joined"});
  fields.read("border_pairs", fleet.border_pairs, 1, kMaxBorderPairs);
  fields.read("foreign_rds", fleet.foreign_rds, 0, kMaxRoutes);
  return fleet;
}

Spread parse_spread(const Value& value, uint64_t least, uint64_t most) {
  Spread spread;
  if (!value.is_map()) {
    spread.min = spread.max = value.integer(least, most);
    return spread;
  }
  const Fields fields(value, {"min", "max", "skew"});
  spread.min = fields.required("min").integer(least, most);
  spread.max = fields.required("max").integer(spread.min, most);
  fields.read("skew", spread.skew, 0, 100);
  return spread;
}

std::string parse_group_name(const Value& value, const Scenario& scenario) {
  std::string name = value.text();
  const auto allowed = [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '_'; };
  if (name.empty() || !std::ranges::all_of(name, allowed)) value.reject("expected letters, digits, - and _");
  if (std::ranges::count(scenario.groups, name, &Group::name) > 0) value.reject("two groups have this name");
  return name;
}

Group parse_group(const Value& value, const Scenario& scenario) {
  const Fields fields(
      value, {"group",      "count",   "routes",           "sessions",     "full_feeds", "from_backbone",
              "internet",   "ipv6",    "graceful_restart", "slow_readers", "weight",     "policy_terms",
              "md5",        "bfd",     "bfd_ms",           "hold_s",       "tags",       "rate_kbps",
              "span_sites", "one_vpn", "start_on"});
  Group group{.name = parse_group_name(fields.required("group"), scenario), .hold_s = scenario.hold_s};
  fields.read("count", group.count, 0, 100'000);
  if (const Value* routes = fields.find("routes")) group.routes = parse_spread(*routes, 1, kMaxRoutes);
  if (const Value* sessions = fields.find("sessions")) {
    group.sessions = parse_spread(*sessions, kReflectors + 1, kMaxSessions);
  }
  if (const Value* feeds = fields.find("full_feeds")) group.full_feeds = feeds->integer(0, kMaxSessions);
  fields.read("from_backbone", group.from_backbone, 0, 1);
  if (const Value* internet = fields.find("internet"))
    group.internet = internet->choice<bool>({"false", "true"});
  fields.read("ipv6", group.ipv6, 0, 1);
  fields.read("graceful_restart", group.graceful_restart, 0, 1);
  fields.read("slow_readers", group.slow_readers, 0, 1);
  fields.read("weight", group.weight, 0, 1e9);
  fields.read("policy_terms", group.policy_terms, 0, 10'000);
  fields.read("md5", group.md5, 0, 1);
  fields.read("bfd", group.bfd, 0, 1);
  fields.read("bfd_ms", group.bfd_ms, 10, 60'000);
  fields.read("hold_s", group.hold_s, kMinHoldS, UINT16_MAX);
  fields.read("tags", group.tags, 0, 2);
  fields.read("rate_kbps", group.rate_kbps, 0, UINT32_MAX);
  fields.read("span_sites", group.span_sites, 1, kMaxSites);
  group.span_sites = std::min(group.span_sites, scenario.fleet.sites);
  if (const Value* one_vpn = fields.find("one_vpn")) {
    group.one_vpn = one_vpn->choice<bool>({"false", "true"});
    if (group.one_vpn && scenario.fleet.backbone == Backbone::direct)
      one_vpn->reject("it needs `backbone: borders`");
  }
  if (const Value* hosts = fields.find("start_on")) {
    for (const Value& host : hosts->items()) group.start_on.push_back(parse_host(host, scenario));
  }
  return group;
}

Load parse_load(const Value& value) {
  const Fields fields(value, {"pps", "sizes", "framing", "customer_skew", "prefix_skew", "churn_per_s",
                              "config_changes_per_s", "ramp_s"});
  Load load;
  fields.read("pps", load.pps, 0, 1'000'000'000);
  if (const Value* sizes = fields.find("sizes"); sizes && sizes->text() != "imix") {
    load.size_bytes = sizes->integer(20, 9000);
  }
  if (const Value* framing = fields.find("framing")) {
    load.framing = framing->choice<LoadFraming>({"bundled", "plain"});
  }
  fields.read("customer_skew", load.customer_skew, 0, 100);
  fields.read("prefix_skew", load.prefix_skew, 0, 100);
  fields.read("churn_per_s", load.churn_per_s, 0, 1e7);
  fields.read("config_changes_per_s", load.config_changes_per_s, 0, 1e4);
  double ramp_s = 0;
  fields.read("ramp_s", ramp_s, 0, 3600);
  load.ramp = from_seconds(ramp_s);
  return load;
}

LabSpec parse_lab(const Value& value) {
  const Fields fields(value, {"linger_us", "probe_ms", "sites_at_once"});
  LabSpec lab;
  uint32_t linger_us = 0;
  uint32_t probe_ms = lab.probe_interval / 1ms;
  fields.read("linger_us", linger_us, 0, 10000);
  fields.read("probe_ms", probe_ms, 1, 1000);
  fields.read("sites_at_once", lab.sites_at_once, 1, UINT16_MAX);
  lab.linger = linger_us * 1us;
  lab.probe_interval = probe_ms * 1ms;
  return lab;
}

void parse_expectations(const Value& value, bool at_least, const Scenario& scenario,
                        std::vector<Expectation>& into) {
  for (const auto& [key, limit] : value.entries()) {
    if (!is_report_key(scenario, key)) limit.reject("the report has no such key");
    into.push_back({key, limit.number(0, 1e18), at_least});
  }
}

WithBorders parse_with_borders(const Value& value, const Scenario& scenario) {
  const Fields fields(value, {"host_memory_mb", "expect"});
  WithBorders with_borders;
  fields.read("host_memory_mb", with_borders.host_memory_mb, 1, 1 << 24);
  if (const Value* limits = fields.find("expect"))
    parse_expectations(*limits, false, scenario, with_borders.expectations);
  return with_borders;
}

Scenario parse_document(const Value& document, const std::string& file_name) {
  const Fields fields(document, {"name", "seed", "fleet", "customers", "bgp", "load", "lab", "steps", "run_s",
                                 "expect", "expect_at_least", "with_borders"});
  Scenario scenario{.name = std::filesystem::path(file_name).stem()};
  if (const Value* name = fields.find("name")) scenario.name = name->text();
  fields.read("seed", scenario.seed, 0, UINT64_MAX);
  scenario.fleet = parse_fleet(fields.required("fleet"));
  if (const Value* bgp = fields.find("bgp")) {
    Fields(*bgp, {"hold_s"}).read("hold_s", scenario.hold_s, kMinHoldS, UINT16_MAX);
  }
  for (const Value& group : fields.required("customers").items()) {
    scenario.groups.push_back(parse_group(group, scenario));
  }
  if (const Value* load = fields.find("load")) scenario.load = parse_load(*load);
  if (const Value* lab = fields.find("lab")) scenario.lab = parse_lab(*lab);
  if (const Value* steps = fields.find("steps")) parse_steps(*steps, scenario);
  if (const Value* run = fields.find("run_s")) scenario.run = run->seconds();
  if (const Value* limits = fields.find("expect"))
    parse_expectations(*limits, false, scenario, scenario.expectations);
  if (const Value* limits = fields.find("expect_at_least"))
    parse_expectations(*limits, true, scenario, scenario.expectations);
  if (const Value* differences = fields.find("with_borders"))
    scenario.with_borders = parse_with_borders(*differences, scenario);
  return scenario;
}

template <class T>
Result<T> read_yaml(const std::string& text, const std::string& file_name,
                    const std::function<T(const Value&)>& read) {
  try {
    return read(Value(security::load_yaml_document(text), "", 1));
  } catch (const FileError& error) {
    return fail("{}:{}: {}{}", file_name, error.line, error.key.empty() ? "" : error.key + ": ",
                error.problem);
  } catch (const YAML::Exception& error) {
    return fail("{}:{}: {}", file_name, error.mark.line + 1, error.msg);
  }
}

Result<std::string> contents(const std::filesystem::path& file) {
  std::ifstream in(file);
  if (!in || std::filesystem::is_directory(file)) return fail("{}: cannot be read", file.string());
  std::ostringstream text;
  text << in.rdbuf();
  return text.str();
}

}  // namespace

Result<Scenario> parse_scenario(const std::string& text, const std::string& file_name) {
  return read_yaml<Scenario>(text, file_name,
                             [&](const Value& document) { return parse_document(document, file_name); });
}

Result<Scenario> load_scenario(const std::filesystem::path& file) {
  const Result<std::string> text = contents(file);
  if (!text) return text.error();
  return parse_scenario(*text, file);
}

Result<std::vector<Step>> load_steps(const std::filesystem::path& file, const Scenario& scenario) {
  const Result<std::string> text = contents(file);
  if (!text) return text.error();
  return read_yaml<std::vector<Step>>(*text, file, [&](const Value& steps) {
    Scenario other = scenario;
    other.steps.clear();
    parse_steps(steps, other);
    return other.steps;
  });
}

}  // namespace perch::lab
