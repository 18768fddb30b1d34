#include <numeric>

#include "config/asbrs.h"
#include "routing/best_path.h"
#include "routing/claimed_tenant.h"
#include "routing/origin_validation.h"
#include "routing/state.h"

namespace perch::routing {
namespace {

using Status = PathReport::Status;

// What it takes to report a path, and to rank one, in the bytes of attributes that take as long.
constexpr size_t kBytesPerReport = 160;
constexpr size_t kBytesPerCandidate = 16;

std::string_view name_of(Step step) {
  constexpr std::array<std::string_view, raw(Step::won)> kNames{"import",
                                                                "protocol",
                                                                "distance",
                                                                "VPN over Internet",
                                                                "liveness of the next hop",
                                                                "long-lived staleness",
                                                                "local preference",
                                                                "AS path length",
                                                                "origin",
                                                                "MED",
                                                                "eBGP over iBGP",
                                                                "router ID",
                                                                "cluster list length",
                                                                "peer address",
                                                                "route distinguisher"};
  return kNames[raw(step)];
}

// It does not repeat the name, as customers can list their routes.
std::string_view note_on_name(Verdict verdict, const Via& via, const Peer& peer) {
  using enum Verdict::Kind;
  if ((verdict.kind != rejected_by_term && verdict.kind != no_term_accepts) ||
      !is_mere_claim(*peer.rules, via))
    return "";
  return "; its tenant is not believed, as its next hop is no sandbox of site.core.other_sandboxes";
}

std::string why_filtered(Verdict verdict, const Via& via, const Peer& peer) {
  const auto& terms = peer.rules->policy.definition().terms;
  switch (verdict.kind) {
    case Verdict::Kind::as_loop:
      return "our own AS is in the path";
    case Verdict::Kind::inside_vpn:
      return "it is from the Internet, and for private addresses or those of a route of the VPN";
    case Verdict::Kind::wrong_first_as:
      return "its AS path does not begin with the neighbour's AS";
    case Verdict::Kind::invalid_origin:
      if (verdict.validity == config::Validity::unverified)
        return "the sandbox has moved to a host with no RPKI data";
      return "RPKI invalid: no ROA allows this origin and length";
    case Verdict::Kind::lost_next_hop:
      if (verdict.hold() != 0) return "the other border's word on this route may be newer";
      return "its next hop has long been silent, and so has the reflector";
    case Verdict::Kind::unreachable_next_hop:
      if (!peer.rules->reachable_pes || peer.rules->reachable_pes->contains(via.next_hop.address))
        return "its Internet gateway has no working default route, and another has one";
      return "its next hop is outside site.core.subnet, and the site has no gateway";
    case Verdict::Kind::unusable:
      return why_unusable(via);
    case Verdict::Kind::rejected_by_term:
      if (peer.revisit || verdict.term >= terms.size() || terms[verdict.term].name.empty()) {
        return fmt::format("rejected by term {} of the import policy", verdict.term + 1);
      }
      return fmt::format("rejected by term {} of the import policy", terms[verdict.term].name);
    default:
      return peer.rules->policy == Policy() ? "there is no import policy"
                                            : "no term of the import policy accepts it";
  }
}

// It won at the step where the last of the others fell.
std::string why_best(const Choice& choice) {
  Step last = Step::filtered;
  for (const Step step : choice.lost_at) {
    if (step != Step::won) last = std::max(last, step);
  }
  return last == Step::filtered ? "the only path" : fmt::format("won on {}", name_of(last));
}

PathReport report_path(TableState& table, const Prefix& prefix, PathId path, const Choice& choice,
                       size_t index) {
  const Source& source = table.paths.source_of(path);
  PathReport report{.protocol = source.protocol,
                    .via = source.via,
                    .received = table.paths.received(path),
                    .attributes = table.paths.imported(path)};
  if (source.peer == kNoPeer) {
    report.via.rd = {};
    if (source.protocol == Protocol::static_route) report.distance = source.distance;
  } else {
    report.peer = source.peer_address;
    report.peer_id = source.peer;
    if (is_validated(*table.peer(source.peer).rules, prefix))
      report.validity = table.paths[path].verdict.validity;
    report.stale = source.generation < table.peer(source.peer).in[prefix.family()].generation;
  }

  const Step step = choice.lost_at[index];
  if (source.is_aggregate && step == Step::filtered) {
    report.reason = "the customer has no longer route of its own inside it";
  } else if (table.paths[path].verdict.kind == Verdict::Kind::dead_next_hop) {
    report.reason = prefix.family() == Family::ipv4 ? "its next hop does not answer ARP"
                                                    : "its next hop does not answer neighbour discovery";
  } else if (table.paths[path].verdict.kind == Verdict::Kind::bfd_down) {
    report.reason = "BFD to its next hop is down";
  } else if (source.protocol == Protocol::static_route && choice.forwards[index] && choice.hops.size() > 1) {
    report.reason = fmt::format("one of {} equal next hops of the static route", choice.hops.size());
  } else if (step == Step::filtered) {
    report.reason = why_filtered(table.paths[path].verdict, source.via, table.peer(source.peer));
    report.reason += note_on_name(table.paths[path].verdict, source.via, table.peer(source.peer));
  } else if (step == Step::won) {
    report.reason = why_best(choice);
  } else {
    report.reason = fmt::format("lost on {}", name_of(step));
  }
  return report;
}

Status status_of(const Choice& choice, size_t index) {
  if (choice.lost_at[index] == Step::filtered) return Status::filtered;
  if (choice.lost_at[index] == Step::won) return Status::best;
  return choice.forwards[index] ? Status::multipath : Status::candidate;
}

size_t list_bytes(const Attributes& attributes) {
  size_t bytes = std::span(attributes.communities).size_bytes() +
                 std::span(attributes.extended_communities).size_bytes() +
                 std::span(attributes.large_communities).size_bytes();
  for (const AsSegment& segment : attributes.as_path.segments) bytes += std::span(segment.asns).size_bytes();
  return bytes;
}

bool is_from(const Source& source, const std::optional<IpAddress>& peer) {
  return !peer || (source.peer != kNoPeer && source.peer_address == peer);
}

RoutePart report_route(TableState& table, const Prefix& prefix, Entry entry, const PathSelection& selection) {
  const PathIds paths = table.paths.paths_of(entry);
  const Choice choice = choose(table.paths, paths, entry.is_list() ? table.paths[entry.list()].max_paths : 1);
  std::vector<size_t> order(paths.size());
  std::iota(order.begin(), order.end(), 0);
  const auto name_at = [&](size_t index) { return table.paths.source_of(paths[index]).name(); };
  if (const auto& from = selection.from) {
    std::erase_if(order,
                  [&](size_t index) { return name_at(index) == from->first || name_at(index) < from->next; });
  } else {
    std::stable_partition(order.begin(), order.end(),
                          [&](size_t index) { return status_of(choice, index) == Status::best; });
  }

  RoutePart part{{.prefix = prefix, .next_hops = {choice.hops.begin(), choice.hops.end()}}};
  for (const size_t index : order) {
    if (!is_from(table.paths.source_of(paths[index]), selection.peer)) continue;
    if (part.bytes >= selection.bytes) {
      part.next_path = {selection.from ? selection.from->first : name_at(order.front()), name_at(index)};
      break;
    }
    PathReport& path = part.route.paths.emplace_back(report_path(table, prefix, paths[index], choice, index));
    path.status = status_of(choice, index);
    part.bytes += kBytesPerReport + std::max(list_bytes(path.received), list_bytes(path.attributes));
  }
  std::ranges::stable_sort(part.route.paths, {}, &PathReport::status);
  part.bytes += kBytesPerCandidate * paths.size();
  return part;
}

}  // namespace

std::string why_unusable(const Via& via) {
  switch (via.unusable) {
    case Unusable::label_stack:
      return "it has a stack of labels, and Perch sends only one";
    case Unusable::reserved_label:
      return fmt::format("its label, {}, is reserved and names no VPN", raw(via.next_hop.label));
    case Unusable::unsupported_tunnel:
      return "none of the tunnels that it names is MPLS in UDP to its next hop";
    case Unusable::unresolved:
      return fmt::format("no static route in use leads to its next hop, {}",
                         via.indirect.value_or(IpAddress{}));
    default:
      return config::is_from_asbr(via.rd) ? "its next hop is not the IPv4 address of the ASBR that sent it"
                                          : "its next hop is not the IPv4 address of another PE";
  }
}

RoutePage Table::read(const Prefix& from, size_t limit) const {
  const PrefixMap::Slice slice = state_->entries.read(from, std::nullopt, limit);
  RoutePage page{.next = slice.end};
  for (const auto& [prefix, value] : slice.items)
    page.routes.push_back(report_route(*state_, prefix, Entry(value), {}).route);
  return page;
}

std::optional<RoutePart> Table::read_part(const Prefix& from, PathSelection selection) const {
  const PrefixMap::Slice slice = state_->entries.read(from, std::nullopt, 1);
  if (slice.items.empty()) return std::nullopt;
  const auto& [prefix, value] = slice.items.front();
  if (prefix != from) selection.from.reset();
  RoutePart part = report_route(*state_, prefix, Entry(value), selection);
  part.next = slice.end;
  return part;
}

std::optional<Prefix> Table::longest_match(const IpAddress& destination) const {
  for (int length = address_bits(destination.family); length >= 0; --length) {
    const Prefix prefix{destination, static_cast<uint8_t>(length)};
    if ((state_->entries.get(prefix) & Entry::kForwards) != 0) return prefix.network();
  }
  return std::nullopt;
}

}  // namespace perch::routing
