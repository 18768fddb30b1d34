#include "bgp/shed_pes.h"

namespace perch::bgp {
namespace {

// By how many its filtered paths outnumber those that the customer wants.
int64_t unwanted_paths(const routing::RemotePes::value_type& pe) {
  return int64_t{pe.second.paths} - (2 * int64_t{pe.second.accepted_paths});
}

std::optional<Ipv4Address> choose(const routing::RemotePes& pes, uint32_t routes_of_session) {
  if (pes.empty()) return std::nullopt;
  uint64_t paths = 0;
  for (const auto& [address, pe] : pes) paths += pe.paths;
  // Any small partner may be mostly filtered, and to lose it would make no room.
  const auto least_wanted = std::ranges::max_element(pes, {}, unwanted_paths);
  if (unwanted_paths(*least_wanted) > 0 && least_wanted->second.paths >= paths / 10)
    return least_wanted->first;

  // If another session has most of the routes too, to close this one should cost nobody a route.
  if (paths >= uint64_t{routes_of_session} * 3 / 2) return std::nullopt;
  return std::ranges::max_element(pes, {}, [](const auto& pe) { return pe.second.paths; })->first;
}

}  // namespace

bool ShedPes::add_one(Time now, const routing::RemotePes& pes, uint32_t routes_of_session) {
  const auto pe = choose(pes, routes_of_session);
  if (!pe || addresses.size() == kMost || std::ranges::binary_search(addresses, *pe)) return false;
  addresses.insert(std::ranges::lower_bound(addresses, *pe), *pe);
  retry_at = now + kRetryAfterLimit;
  return true;
}

}  // namespace perch::bgp
