#include "lab/fleet/cores.h"

#include <algorithm>
#include <fstream>
#include <thread>

#include <fmt/format.h>

#include "lab/fleet/claim.h"

namespace perch::lab {
namespace {

constexpr size_t kLeastCoresForTheLab = 2;
constexpr size_t kMostForIoNodes = 4;  // one core in so many, if hosts must share the rest

std::map<int, uint64_t> idle_ticks() {
  std::map<int, uint64_t> ticks;
  std::ifstream stat("/proc/stat");
  for (std::string line; std::getline(stat, line);) {
    int core = 0;
    unsigned long long idle = 0;
    if (!line.starts_with("cpu ") && std::sscanf(line.c_str(), "cpu%d %*u %*u %*u %llu", &core, &idle) == 2) {
      ticks[core] = idle;
    }
  }
  return ticks;
}

std::vector<int> idlest_first(const cpu_set_t& allowed) {
  std::map<int, uint64_t> before = idle_ticks();
  std::this_thread::sleep_for(100ms);
  std::map<int, uint64_t> after = idle_ticks();
  std::vector<int> cores;
  for (int core = CPU_SETSIZE - 1; core >= 0; --core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  std::ranges::stable_sort(cores, std::greater{}, [&](int core) { return after[core] - before[core]; });
  return cores;
}

}  // namespace

Cores::Cores() { ::sched_getaffinity(0, sizeof shared_, &shared_); }

Cores Cores::pin(const std::vector<NodeName>& nodes, const FleetSpec& fleet) {
  Cores cores;
  std::vector<NodeName> carriers;  // each once for each of its cores
  for (const NodeName node : nodes) {
    if (node.role != Role::controller)
      carriers.insert(carriers.end(), node.role == Role::io ? fleet.io_cores : fleet.cores_per_node, node);
  }
  const size_t available = CPU_COUNT(&cores.shared_);
  const bool all_fit = carriers.size() + kLeastCoresForTheLab <= available;
  if (!all_fit) std::erase_if(carriers, [](NodeName node) { return node.role == Role::host; });
  const size_t needed = carriers.size();
  if (!all_fit && needed * kMostForIoNodes > available) return cores;

  std::vector<int> taken;
  for (const int core : idlest_first(cores.shared_)) {
    if (taken.size() == needed) break;
    if (runtime::Descriptor held = claim(fmt::format("core/{}", core))) {
      cores.claims_.push_back(std::move(held));
      taken.push_back(core);
    }
  }
  if (taken.size() < needed) return Cores();

  for (size_t i = 0; i < needed; ++i) {
    CPU_SET(taken[i], &cores.own_[carriers[i]]);
    if (available - needed >= needed / 2) CPU_CLR(taken[i], &cores.shared_);
  }
  return cores;
}

const cpu_set_t& Cores::of(NodeName node) const {
  const auto found = own_.find(node);
  return found == own_.end() ? shared_ : found->second;
}

std::vector<int> Cores::own_of(NodeName node) const {
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE && own_.contains(node); ++core) {
    if (CPU_ISSET(core, &of(node))) cores.push_back(core);
  }
  return cores;
}

std::string_view Cores::describe() const {
  if (own_.empty()) return "not pinned";
  const bool hosts_too =
      std::ranges::any_of(own_, [](const auto& entry) { return entry.first.role == Role::host; });
  return hosts_too ? "pinned to cores" : "only the I/O nodes pinned to cores";
}

void Cores::confine_lab() const { ::sched_setaffinity(0, sizeof shared_, &shared_); }

}  // namespace perch::lab
