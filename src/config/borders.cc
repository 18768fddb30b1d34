#include <fmt/format.h>

#include "config/site.h"

namespace perch::config {

std::string name_of(BorderId id, PairNumber pair) {
  return fmt::format("border:{}{}", pair == 1 ? "" : std::to_string(pair), id == BorderId::a ? 'a' : 'b');
}

std::span<const Ipv4Address> Borders::addresses_of(PairNumber pair) const {
  if (pair == 0 || addresses.size() < pair * kBorderIds.size()) return {};
  return std::span(addresses).subspan((pair - 1) * kBorderIds.size(), kBorderIds.size());
}

std::string Borders::name_at(size_t index) {
  return name_of(kBorderIds[index % kBorderIds.size()],
                 static_cast<PairNumber>(index / kBorderIds.size() + 1));
}

std::vector<BorderPeer> Borders::peers_of(PairNumber pair) const {
  // Not the clients' own, or a border that has yet to hear of a new pair would take that for a client.
  std::string password = client_password;
  if (!password.empty()) password.front() = password.front() == '+' ? '-' : '+';
  std::vector<BorderPeer> all = peers;
  for (size_t index = 0; index < addresses.size(); ++index) {
    if (index / kBorderIds.size() + 1 == pair) continue;
    all.push_back({.address = addresses[index],
                   .role = PeerRole::site,
                   .border = kBorderIds[index % kBorderIds.size()],
                   .md5_password = password});
  }
  return all;
}

std::vector<Ipv4Address> Site::reflectors_and_borders() const {
  std::vector<Ipv4Address> all = reflectors;
  if (borders) all.insert(all.end(), borders->addresses.begin(), borders->addresses.end());
  return all;
}

std::optional<size_t> Site::border_index_of(Ipv4Address address) const {
  if (!borders) return std::nullopt;
  const auto found = std::ranges::find(borders->addresses, address);
  if (found == borders->addresses.end()) return std::nullopt;
  return found - borders->addresses.begin();
}

std::optional<BorderId> Site::border_at(Ipv4Address address) const {
  const std::optional<size_t> index = border_index_of(address);
  return index ? std::optional(kBorderIds[*index % kBorderIds.size()]) : std::nullopt;
}

std::vector<Ipv4Address> default_border_addresses(const Core& core, PairNumber pairs) {
  const Prefix& pool = core.sandbox_addresses;
  const auto last = static_cast<uint32_t>(pool.address.v4().value | uint64_t{UINT32_MAX} >> pool.length);
  std::vector<Ipv4Address> addresses;
  for (uint32_t pair = 1; pair <= pairs; ++pair)
    addresses.insert(addresses.end(), {Ipv4Address{last - 2 * pair}, Ipv4Address{last - 2 * pair + 1}});
  return addresses;
}

Customer border_sandbox(const Borders& borders, BorderId id, PairNumber pair) {
  constexpr uint32_t kControlPps = 250'000;  // it hears every sandbox of the site
  return {.name = name_of(id, pair),
          .identity = {.address = borders.addresses.at((pair - 1) * kBorderIds.size() + raw(id))},
          .limits = {.routes = UINT32_MAX,
                     .memory_mb = borders.memory_mb,
                     .cpu_percent = 100,
                     .control_pps = kControlPps},
          .border_pair = pair == 1 ? std::nullopt : std::optional(pair)};
}

}  // namespace perch::config
