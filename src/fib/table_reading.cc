// The part of a Table that turns its records back into updates.

#include "fib/filters.h"
#include "fib/table.h"

namespace perch::fib {
namespace {

// So that a page fits one record of the fabric, however its entries are encoded.
constexpr size_t kNeighboursInPage = 64;
constexpr size_t kPesInPage = 64;
constexpr size_t kRoutesInPage = 1024;
constexpr size_t kPageBytes = 3000;
constexpr std::array<size_t, 2> kMostRouteBytes{8, 20};
constexpr size_t kMostNextHopBytes = 45;

Group to_group(Memory memory, Ref group) {
  const GroupRecord& record = memory.at<GroupRecord>(group);
  const Hop best{record.best};
  return {.next_hops = to_next_hops(memory, best),
          .own_next_hops = to_next_hops(memory, {best.kind() == Hop::backbone ? record.own : 0}),
          .allows_transit = (best.word & Hop::kAllowsTransit) != 0,
          .precedence = static_cast<Precedence>(record.precedence)};
}

}  // namespace

NextHop to_next_hop(Memory memory, Hop hop) {
  if (hop.kind() == Hop::discard) return {};
  const Adjacency& adjacency = memory.at<Adjacency>(hop.ref());
  return {.kind = static_cast<NextHop::Kind>(hop.kind() - Hop::discard),
          .address = address_of(adjacency),
          .circuit = Vni{adjacency.vni},
          .label = config::Label{hop.number()},
          .is_internet = (hop.word & Hop::kInternet) != 0};
}

std::vector<NextHop> to_next_hops(Memory memory, Hop hops) {
  std::vector<NextHop> next_hops;
  for (uint32_t i = 0; hops.kind() != Hop::none && i < paths_in(hops); ++i)
    next_hops.push_back(to_next_hop(memory, path_of(memory, hops, i)));
  if ((hops.word & Hop::kHasBackup) != 0) next_hops.back().is_backup = true;
  return next_hops;
}

Update Table::read_last_entries(Time now, Bookmark& at) {
  using enum Bookmark::Part;
  Update page;
  bool is_done = false;
  if (at.part == neighbours) is_done = read_last_neighbours(at, page);
  if (at.part == pes) is_done = forbidden_.has_pes || read_last_pes(now, at, page);
  if (at.part == ipv4) is_done = read_last_routes(Family::ipv4, at, page);
  if (at.part == ipv6) is_done = read_last_routes(Family::ipv6, at, page);
  if (is_done) at = {static_cast<Bookmark::Part>(raw(at.part) + 1)};
  return page;
}

bool Table::read_last_neighbours(Bookmark& at, Update& page) const {
  page.neighbours = last_neighbours({at.circuit, at.key.address}, kNeighboursInPage);
  if (page.neighbours.size() < kNeighboursInPage) return true;
  at.circuit = page.neighbours.back().circuit;
  at.key = {page.neighbours.back().address, address_bits(page.neighbours.back().address.family)};
  return false;
}

bool Table::read_last_pes(Time now, Bookmark& at, Update& page) {
  size_t visited = 0;
  for (const auto& [key, ref] :
       TrieWriter(account_, record_->pes).read(KeyPrefix::of(at.key), kPesInPage + 1)) {
    at.key = {to_address(Family::ipv4, key.key), static_cast<uint8_t>(key.length)};
    if (visited++ == kPesInPage) return false;
    const PeRecord& pe = account_.at<PeRecord>(ref);
    const Time until{Duration(pe.known_until)};
    if (pe.generation == generation_ || until <= now) continue;
    page.pes.push_back({at.key.address.v4(), until == kNever ? Duration::max() : until - now,
                        pe.has_routes != 0, pe.is_leaving == 3,
                        pe.is_leaving % 3 != 0 ? std::optional(kFamilies[pe.is_leaving - 1]) : std::nullopt});
  }
  return true;
}

// Each page defines its own groups, as the reader keeps nothing between two.
bool Table::read_last_routes(Family family, Bookmark& at, Update& page) {
  absl::btree_map<Ref, GroupId> ids;
  size_t visited = 0;
  size_t bytes = 0;
  const TrieWriter routes(account_, record_->routes[raw(family)]);
  for (const auto& [key, group] : routes.read(KeyPrefix::of(at.key), kRoutesInPage + 1)) {
    at.key = {to_address(family, key.key), static_cast<uint8_t>(key.length)};
    if (visited++ == kRoutesInPage || bytes >= kPageBytes) return false;
    if (!is_last_route(group) || is_forbidden(family, key, group)) continue;
    const auto [id, is_new] = ids.try_emplace(group, static_cast<GroupId>(ids.size() + 1));
    if (is_new) {
      Group& added = page.groups.emplace_back(to_group(account_, group));
      added.id = id->second;
      page.released_groups.push_back(added.id);
      bytes += kMostNextHopBytes * (added.next_hops.size() + added.own_next_hops.size());
    }
    page.routes.push_back({at.key, id->second});
    bytes += kMostRouteBytes[raw(family)];
  }
  return true;
}

}  // namespace perch::fib
