#include "security/context.h"

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <fstream>
#include <set>
#include <sstream>

#include "security/revocations.h"
#include "security/yaml_document.h"

namespace perch::security {
namespace {

constexpr std::array<std::string_view, 6> kKeys{"name", "api", "ca", "token", "revoked", "insecure"};

// yaml-cpp would take the first in silence, and so leave a site out.
bool repeats_a_key(const YAML::Node& map) {
  std::set<std::string> keys;
  for (const auto& entry : map) keys.insert(entry.first.Scalar());
  return keys.size() < map.size();
}

Result<SiteContext> read_site(const YAML::Node& node) {
  if (!node.IsMap()) return fail("a site needs name, api, ca and token");
  if (repeats_a_key(node)) return fail("a key is given twice");
  for (const auto& entry : node) {
    if (std::ranges::count(kKeys, entry.first.Scalar()) == 0)
      return fail("a site's keys are name, api, ca, token, revoked and insecure");
  }
  const auto text = [&](const char* key) { return node[key].as<std::string>(""); };
  SiteContext site{
      .name = text("name"), .ca = text("ca"), .token = text("token"), .revoked = text("revoked")};
  for (const std::string& address : node["api"].as<std::vector<std::string>>(std::vector<std::string>{})) {
    const auto endpoint = Endpoint::parse(address, kApiPort);
    if (!endpoint) return fail("api: must list IPv4 addresses, each with an optional :PORT");
    site.api.push_back(*endpoint);
  }
  if (site.name.empty() || site.api.empty())
    return fail("a site needs a name, and a list of addresses as api");
  if (node["insecure"].as<bool>(false)) return SiteContext{site.name, site.api};
  if (site.ca.empty() || site.token.empty()) return fail("a site needs ca and token");
  const Certificate authority = read_certificate(site.ca);
  if (!authority) return fail("ca: must be a certificate in PEM form");
  const bool is_no_text = node["revoked"] && node["revoked"].size() != 0;
  if (is_no_text || (!site.revoked.empty() && !Revocations().add(site.revoked, *authority)))
    return fail("revoked: must be a revocation list that ca has signed");
  if (!std::ranges::all_of(site.token, [](char c) { return c > ' ' && c <= '~'; }))
    return fail("token: must be one word");
  return site;
}

// Whether a site takes the value by an alias.
bool is_shared(const YAML::Node& value, const YAML::Node& sites) {
  return std::any_of(sites.begin(), sites.end(), [&](const YAML::Node& site) {
    return site.IsMap() &&
           std::any_of(site.begin(), site.end(), [&](const auto& entry) { return entry.second.is(value); });
  });
}

Result<std::vector<SiteContext>> read_sites(const YAML::Node& root) {
  if (!root.IsMap() || !root["sites"] || !root["sites"].IsSequence() || root["sites"].size() == 0)
    return fail("1: expected a list under `sites`");
  if (repeats_a_key(root)) return fail("1: a key is given twice; join the lists under one `sites`");
  for (const auto& entry : root) {
    if (std::ranges::count(kKeys, entry.first.Scalar()) != 0 && !is_shared(entry.second, root["sites"]))
      return fail("{}: {}: belongs under a site", entry.first.Mark().line + 1, entry.first.Scalar());
  }
  std::vector<SiteContext> sites;
  for (const YAML::Node& node : root["sites"]) {
    auto site = read_site(node);
    if (site && std::ranges::count(sites, site->name, &SiteContext::name) != 0)
      site = fail("name: given twice");
    if (!site) return fail("{}: {}", node.Mark().line + 1, site.error().message);
    sites.push_back(*std::move(site));
  }
  return sites;
}

}  // namespace

Result<std::vector<SiteContext>> parse_context(const std::string& text) {
  try {
    return read_sites(load_yaml_document(text));
  } catch (const RefusedYaml& problem) {
    return fail("{}: {}", problem.mark.line + 1, problem.msg);
  } catch (const YAML::Exception& problem) {
    return fail("{}: is not well-formed YAML", std::max(problem.mark.line, 0) + 1);
  }
}

Result<std::vector<SiteContext>> read_context(const std::filesystem::path& file) {
  const std::ifstream in(file);
  if (!in) return fail("cannot read {}: {}", file.string(), std::strerror(errno));
  auto sites = parse_context((std::ostringstream() << in.rdbuf()).str());
  if (!sites) return fail("{}:{}", file.string(), sites.error().message);
  return sites;
}

std::string print_context(const std::vector<SiteContext>& sites) {
  YAML::Emitter out;
  out << YAML::BeginMap << "sites" << YAML::BeginSeq;
  for (const SiteContext& site : sites) {
    out << YAML::BeginMap << "name" << site.name << "api" << YAML::Flow << YAML::BeginSeq;
    for (const Endpoint endpoint : site.api) out << YAML::DoubleQuoted << to_string(endpoint);
    out << YAML::EndSeq;
    if (site.ca.empty()) {
      out << "insecure" << true;
    } else {
      out << "token" << site.token << "ca" << YAML::Literal << site.ca;
      if (!site.revoked.empty()) out << "revoked" << YAML::Literal << site.revoked;
    }
    out << YAML::EndMap;
  }
  out << YAML::EndSeq << YAML::EndMap;
  return std::string(out.c_str()) + "\n";
}

}  // namespace perch::security
