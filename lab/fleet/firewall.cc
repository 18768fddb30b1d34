#include "lab/fleet/firewall.h"

#include <cmath>
#include <fstream>

#include "lab/fleet/process.h"

namespace perch::lab {
namespace {

constexpr int kLossResolution = 1'000'000;

}  // namespace

std::vector<std::string> Firewall::conditions(const Side& side, char s_or_d) const {
  std::vector<std::string> addresses;
  std::vector<std::string> ports;
  for (const NodeName node : side) {
    for (const Endpoint endpoint : layout_.endpoints_of(node)) {
      if (endpoint.port == 0) addresses.push_back(perch::to_string(endpoint.address));
      if (endpoint.port != 0) ports.push_back(fmt::format("{} . {}", endpoint.address, endpoint.port));
    }
  }
  std::vector<std::string> conditions;
  if (!addresses.empty())
    conditions.push_back(fmt::format("ip {}addr {{ {} }}", s_or_d, fmt::join(addresses, ", ")));
  if (!ports.empty()) {
    conditions.push_back(fmt::format("ip {0}addr . udp {0}port {{ {1} }}", s_or_d, fmt::join(ports, ", ")));
  }
  return conditions;
}

std::set<Ipv4Address> Firewall::addresses_of(const Side& side) const {
  std::set<Ipv4Address> addresses;
  for (const NodeName node : side) {
    for (const Endpoint endpoint : layout_.endpoints_of(node)) addresses.insert(endpoint.address);
  }
  return addresses;
}

double Firewall::loss_between(Ipv4Address from, Ipv4Address to) const {
  double kept = 1;
  for (const auto& [step, loss] : faults_) kept *= 1 - loss(from, to);
  return 1 - kept;
}

Result<> Firewall::partition(uint32_t step, const std::vector<Side>& sides, const step::Partition& how) {
  // The refusal itself must get back across the cut.
  std::string rules = how.reject ? "icmp type destination-unreachable accept\n" : "";
  const std::string_view verdict = how.reject ? "reject with icmp type port-unreachable" : "drop";
  for (size_t from = 0; from < sides.size(); ++from) {
    for (size_t to = how.one_way ? from : 0; to < sides.size(); ++to) {
      if (to == from) continue;
      faults_.emplace(step, [sources = addresses_of(sides[from]), destinations = addresses_of(sides[to])](
                                Ipv4Address source, Ipv4Address destination) {
        return sources.contains(source) && destinations.contains(destination) ? 1.0 : 0.0;
      });
      for (const std::string& source : conditions(sides[from], 's')) {
        for (const std::string& destination : conditions(sides[to], 'd')) {
          rules += fmt::format("{} {} {}\n", source, destination, verdict);
        }
      }
    }
  }
  return install(step, rules);
}

Result<> Firewall::lose(uint32_t step, const Side& nodes, double percent) {
  faults_.emplace(step, [lossy = addresses_of(nodes), percent](Ipv4Address source, Ipv4Address destination) {
    return lossy.contains(source) || lossy.contains(destination) ? percent / 100 : 0;
  });
  // What a machine says to itself crosses no link.
  std::string rules;
  for (const NodeName node : nodes) {
    if (is_perchd(node.role))
      rules += fmt::format("ip saddr {0} ip daddr {0} accept\n", layout_.address_of(node));
  }
  const long kept = std::lround((100 - percent) / 100 * kLossResolution);
  const std::string chance =
      kept == 0 ? "" : fmt::format("numgen random mod {} > {}", kLossResolution, kept - 1);
  for (const char end : {'s', 'd'}) {
    for (const std::string& condition : conditions(nodes, end)) {
      rules += fmt::format("{0} {1} drop\n{0} accept\n", condition, chance);
    }
  }
  return install(step, rules);
}

Result<> Firewall::install(uint32_t step, const std::string& rules) {
  const std::filesystem::path file = workspace_.scratch() / fmt::format("step-{}.nft", step);
  std::ofstream(file) << fmt::format(
      "add table ip perch_lab_{0}\ndelete table ip perch_lab_{0}\n"
      "table ip perch_lab_{0} {{\nchain faults {{\ntype filter hook prerouting priority 0\n"
      "tcp sport {1} accept\ntcp dport {1} accept\n{2}}}\n}}\n",
      step, kBulletinPort, rules);
  return run_tool({"nft", "-f", file}, workspace_);
}

Result<> Firewall::heal(uint32_t step) {
  faults_.erase(step);
  return run_tool({"nft", fmt::format("add table ip perch_lab_{0}; delete table ip perch_lab_{0}", step)},
                  workspace_);
}

}  // namespace perch::lab
