#include "controller/catalog/claims.h"

#include "config/circuit_key_text.h"
#include "config/text.h"
#include "controller/catalog/circuit_overlap.h"

namespace perch::controller {
namespace {

constexpr uint64_t kRouteTarget = 0x0002;  // RFC 4360, 4: type and subtype
constexpr uint64_t kByAddress = 0x0100;    // RFC 4360, 3.2: with an IPv4 address in place of the AS
constexpr uint32_t kFirstLabel = 16;       // RFC 3032, 2.1
constexpr uint32_t kLabels = (1 << 20) - kFirstLabel;
constexpr uint32_t kLabelsPerSite = kLabels / 256;

uint64_t number_of(const MacAddress& mac) {
  uint64_t number = 0;
  for (const uint8_t octet : mac.octets) number = number << 8 | octet;
  return number;
}

// Locally administered, then the site, then the serial.
MacAddress mac_for(uint8_t site, uint32_t serial) {
  MacAddress mac{{0x02, site}};
  store_be(mac.octets.data() + 2, serial);
  return mac;
}

uint64_t address_and_number(uint32_t address, uint32_t serial) {
  return uint64_t{address} << 16 | (serial & 0xffff);
}

uint64_t label_serial(CustomerId id, const config::Site& site) {
  return site.number * kLabelsPerSite + raw(id) % kLabelsPerSite;
}

uint32_t label_at(uint64_t serial) { return kFirstLabel + static_cast<uint32_t>(serial % kLabels); }

uint64_t size_of(const Prefix& prefix) { return uint64_t{1} << (32 - prefix.length); }

std::optional<std::string> unusable(Ipv4Address address, const config::Site& site) {
  const Prefix& subnet = site.core.subnet;
  if (!subnet.contains(IpAddress::from(address))) return fmt::format("is outside the core subnet {}", subnet);
  const uint64_t offset = address.value - subnet.network().address.v4().value;
  if (size_of(subnet) > 2 && (offset == 0 || offset == size_of(subnet) - 1)) return "is not a host's address";
  if (std::ranges::count(site.reflectors, address) != 0) return "is a reflector's";
  if (std::ranges::count(site.core.gateways, address) != 0) return "is a gateway's";
  return std::nullopt;
}

}  // namespace

// Calls visit(claim, describe), where describe() gives a Problem with the key's path and the value as text.
void Claims::for_each_claim(const config::Customer& customer, auto visit) {
  using config::Problem;
  for (size_t i = 0; i < customer.circuits.size(); ++i) {
    const CircuitKey key = customer.circuits[i].vni;
    visit(Claim{Kind::circuit, nesting_order(key)}, [&] {
      if (vlan_of(key) == 0) return Problem{fmt::format("circuits[{}].vni", i), std::to_string(vni_of(key))};
      return Problem{fmt::format("circuits[{}].vlan", i), config::describe(key)};
    });
  }
  const config::Identity& id = customer.identity;
  if (id.address) {
    visit(Claim{Kind::address, id.address->value}, [&] {
      return Problem{"identity.address", to_string(*id.address)};
    });
  }
  if (id.mac)
    visit(Claim{Kind::mac, number_of(*id.mac)}, [&] { return Problem{"identity.mac", to_string(*id.mac)}; });
  if (id.rd)
    visit(Claim{Kind::rd, raw(*id.rd)}, [&] { return Problem{"identity.rd", config::to_string(*id.rd)}; });
  if (id.label) {
    visit(Claim{Kind::label, raw(*id.label)}, [&] {
      return Problem{"identity.label", std::to_string(raw(*id.label))};
    });
  }
}

void Claims::add(const config::Customer& customer) {
  for_each_claim(customer, [&](Claim claim, auto) { holders_[claim] = customer.name; });
}

void Claims::remove(const config::Customer& customer) {
  for_each_claim(customer, [&](Claim claim, auto) {
    const auto found = holders_.find(claim);
    if (found != holders_.end() && found->second == customer.name) holders_.erase(found);
  });
  addresses_ = labels_ = {};
}

std::optional<std::string> Claims::find_overlap(CircuitKey key, const config::Customer& customer,
                                                const config::Site& site) const {
  if (key == site.core.vni) return "is the core circuit's";
  if (vni_of(key) == vni_of(site.core.vni)) return "lies within the core circuit's VNI";
  for (const auto& [first, last] : overlapping(key)) {
    const auto end = holders_.upper_bound({Kind::circuit, last});
    for (auto held = holders_.lower_bound({Kind::circuit, first}); held != end; ++held) {
      if (held->second == customer.name) continue;
      const uint64_t other = held->first.second;
      return fmt::format(
          "{} customer {}'s {}, and a router on the outer circuit could add the inner one's tag",
          other < nesting_order(key) ? "lies within" : "encloses", held->second,
          config::describe(from_nesting_order(other)));
    }
  }
  return std::nullopt;
}

std::optional<config::Problem> Claims::check(const config::Customer& customer,
                                             const config::Site& site) const {
  const auto objection = [&](Claim claim) -> std::optional<std::string> {
    const auto found = holders_.find(claim);
    if (found != holders_.end() && found->second != customer.name)
      return "belongs to customer " + found->second;
    if (claim.first == Kind::circuit) return find_overlap(from_nesting_order(claim.second), customer, site);
    return claim.first == Kind::address ? unusable({static_cast<uint32_t>(claim.second)}, site)
                                        : std::nullopt;
  };
  std::optional<config::Problem> problem;
  for_each_claim(customer, [&](Claim claim, auto describe) {
    const auto why = problem ? std::nullopt : objection(claim);
    if (!why) return;
    problem = describe();
    problem->message += " " + *why;
  });
  return problem;
}

uint64_t Claims::Taken::search(uint64_t from, uint64_t limit, auto is_free) {
  uint64_t serial = from;
  while (serial < limit && !is_free(serial)) serial = serial >= first && serial < end ? end : serial + 1;
  *this = {from >= first && from <= end ? first : from, serial};
  return serial;
}

std::optional<config::Problem> Claims::complete(config::Identity& identity, CustomerId id,
                                                const config::Site& site, const LabelFilter& is_retired) {
  const auto is_free = [this](Kind kind, uint64_t value) { return !holders_.contains({kind, value}); };
  const Prefix pool = site.core.sandbox_addresses.network();
  if (!identity.address) {
    const auto address_at = [&](uint64_t serial) {
      return Ipv4Address{pool.address.v4().value + static_cast<uint32_t>(serial % size_of(pool))};
    };
    const uint64_t from = raw(id) % size_of(pool);
    const uint64_t found = addresses_.search(from, from + size_of(pool), [&](uint64_t serial) {
      return is_free(Kind::address, address_at(serial).value) && !unusable(address_at(serial), site);
    });
    if (found >= from + size_of(pool))
      return config::Problem{"identity.address", fmt::format("none is left in {}", pool)};
    identity.address = address_at(found);
  }
  for (uint32_t serial = identity.address->value; !identity.mac; ++serial) {
    if (is_free(Kind::mac, number_of(mac_for(site.number, serial))))
      identity.mac = mac_for(site.number, serial);
  }
  for (auto number = static_cast<uint16_t>(site.number << 8 | (raw(id) & 0xff)); !identity.rd; ++number) {
    const config::RouteDistinguisher rd = config::rd_by_address(*identity.address, number);
    if (is_free(Kind::rd, raw(rd))) identity.rd = rd;
  }
  // A label means something only at its sandbox's address, so a site that outgrows its range does no harm.
  if (!identity.label) {
    identity.label =
        config::Label{label_at(labels_.search(label_serial(id, site), UINT64_MAX, [&](uint64_t serial) {
          const uint32_t label = label_at(serial);
          return is_free(Kind::label, label) &&
                 !(is_retired && is_retired(*identity.address, config::Label{label}));
        }))};
  }
  return std::nullopt;
}

std::optional<config::Problem> find_trespass(const config::Identity& identity, const config::Site& site) {
  const Prefix& pool = site.core.sandbox_addresses;
  if (identity.address && !pool.contains(IpAddress::from(*identity.address))) {
    return config::Problem{"identity.address", fmt::format("{} is outside the site's sandbox_addresses, {}",
                                                           *identity.address, pool)};
  }
  const auto issuer = identity.rd ? config::issuer_of(*identity.rd, site.asn) : std::nullopt;
  if (!issuer || *issuer == site.number) return std::nullopt;
  return config::Problem{"identity.rd", fmt::format("{} is one that site number {} hands out",
                                                    config::to_string(*identity.rd), *issuer)};
}

config::Label own_label(CustomerId id, const config::Site& site) {
  return config::Label{label_at(label_serial(id, site))};
}

config::ExtendedCommunity own_target(CustomerId id, const config::Site& site) {
  const Prefix pool = site.core.sandbox_addresses.network();
  const auto address = static_cast<uint32_t>(pool.address.v4().value + (raw(id) >> 8) % size_of(pool));
  return config::ExtendedCommunity{
      (kByAddress | kRouteTarget) << 48 |
      address_and_number(address, uint32_t{site.number} << 8 | (raw(id) & 0xff))};
}

}  // namespace perch::controller
