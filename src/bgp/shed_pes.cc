#include "bgp/shed_pes.h"

namespace perch::bgp {
namespace {

constexpr Duration kBurstEndsWithin = 2s;

// By how many its filtered paths outnumber those that the customer wants.
int64_t unwanted_paths(const routing::RemotePes::value_type& pe) {
  return int64_t{pe.second.paths} - (2 * int64_t{pe.second.accepted_paths});
}

uint64_t count_paths(const routing::RemotePes& pes) {
  uint64_t paths = 0;
  for (const auto& [address, pe] : pes) paths += pe.paths;
  return paths;
}

}  // namespace

ShedPes::Remedy ShedPes::answer(Time now, const routing::Table& table, const Budget& budget,
                                uint32_t routes_of_session) {
  const routing::RemotePes& pes = table.remote_pes();
  if (pes.empty()) return Remedy::close;
  const uint64_t all_paths = count_paths(pes);
  // Any small partner may be mostly filtered, and to lose it would make no room.
  auto pe = std::ranges::max_element(pes, {}, unwanted_paths);
  if (unwanted_paths(*pe) <= 0 || pe->second.paths < all_paths / 10)
    pe = std::ranges::max_element(pes, {}, [](const auto& each) { return each.second.paths; });

  // No route that is wanted goes while it would do to give up a second session's copies.
  if (pe->second.accepted_paths != 0) {
    if (!Usage(table, budget).has_room_for(0)) {
      if (all_paths >= uint64_t{routes_of_session} * 3 / 2) return Remedy::close;
    } else if (routes_of_session <= budget.routes) {
      excess_stands_until = std::min(excess_stands_until, now + kBurstEndsWithin);
      return Remedy::wait;
    }
  }
  return add(now, *pe, all_paths) ? Remedy::shed : Remedy::close;
}

bool ShedPes::add(Time now, const routing::RemotePes::value_type& pe, uint64_t all_paths) {
  const auto& [address, counts] = pe;
  if (addresses.size() == kMost || std::ranges::binary_search(addresses, address)) return false;
  paths.resize(addresses.size(), UINT32_MAX);
  // This one has gone on to fill the table, so smaller ones that went before it may have been innocent.
  const bool fills_table = uint64_t{counts.paths} * 2 > all_paths;
  std::map<Ipv4Address, uint32_t> shed{{address, counts.paths}};
  for (size_t index = 0; index < addresses.size(); ++index) {
    if (!fills_table || paths[index] >= counts.paths) shed.emplace(addresses[index], paths[index]);
  }
  has_pardoned_ |= shed.size() <= addresses.size();
  addresses.clear();
  paths.clear();
  for (const auto& [each, its_paths] : shed) {
    addresses.push_back(each);
    paths.push_back(its_paths);
  }
  retry_at = now + kRetryAfterLimit;
  return true;
}

}  // namespace perch::bgp
