#include "config/site.h"

namespace perch::config {

std::vector<Ipv4Address> Site::reflectors_and_borders() const {
  std::vector<Ipv4Address> all = reflectors;
  if (borders) all.insert(all.end(), borders->addresses.begin(), borders->addresses.end());
  return all;
}

std::optional<BorderId> Site::border_at(Ipv4Address address) const {
  if (!borders) return std::nullopt;
  const auto found = std::ranges::find(borders->addresses, address);
  if (found == borders->addresses.end()) return std::nullopt;
  return static_cast<BorderId>(found - borders->addresses.begin());
}

std::vector<Ipv4Address> default_border_addresses(const Core& core) {
  const Prefix& pool = core.sandbox_addresses;
  const auto last = static_cast<uint32_t>(pool.address.v4().value | uint64_t{UINT32_MAX} >> pool.length);
  return {Ipv4Address{last - 2}, Ipv4Address{last - 1}};
}

Customer border_sandbox(const Borders& borders, BorderId id) {
  constexpr uint32_t kControlPps = 250'000;  // it hears every sandbox of the site
  return {.name = std::string(name_of(id)),
          .identity = {.address = borders.addresses.at(raw(id))},
          .limits = {.routes = UINT32_MAX,
                     .memory_mb = borders.memory_mb,
                     .cpu_percent = 100,
                     .control_pps = kControlPps}};
}

}  // namespace perch::config
