#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "border/route_listing.h"
#include "config/asbrs.h"
#include "config/forms.h"
#include "config/text.h"
#include "sandbox/show.h"

namespace perch::sandbox {
namespace {

using nlohmann::json;
using routing::NextHop;

constexpr size_t kSliceBytes = 4096;  // counted as routing::RoutePart::bytes

constexpr size_t kUnusableRoutesInASlice = 16;

constexpr Cost kSliceCost = 200 * kMicrosecond;
constexpr Cost kPrefixCost = 2 * kMicrosecond;  // to find it, and its best path
constexpr Cost kCommunityCost = 200;            // to print one

constexpr std::array kKinds{"discard", "connected", "neighbour", "backbone"};
constexpr std::array kStatuses{"best", "multipath", "candidate", "filtered"};
constexpr std::array kOrigins{"igp", "egp", "incomplete"};

const char* name_of(const auto& names, auto value) { return names[raw(value) % names.size()]; }

json attributes_json(const routing::Attributes& attributes) {
  json communities = json::array();
  const auto add = [&](const auto& list) {
    for (const auto& community : list) communities.push_back(config::to_string(community));
  };
  add(attributes.communities);
  add(attributes.extended_communities);
  add(attributes.large_communities);
  json row{{"as_path", routing::to_string(attributes.as_path)},
           {"origin", name_of(kOrigins, attributes.origin)},
           {"communities", std::move(communities)}};
  if (attributes.local_pref) row["local_pref"] = *attributes.local_pref;
  if (attributes.med) row["med"] = *attributes.med;
  return row;
}

json public_copy_json(const routing::Attributes& attributes) {
  json row = attributes_json(attributes);
  row["reason"] = "it is public, so this copy goes to the Internet";
  return row;
}

json advertisement_json(const bgp::Advertisement& advertisement) {
  json row = advertisement.attributes ? attributes_json(*advertisement.attributes) : json::object();
  row.update({{"peer", to_string(advertisement.peer)},
              {"role", advertisement.reflector ? "reflector" : "customer"},
              {"advertised", advertisement.attributes.has_value()},
              {"reason", advertisement.reason},
              {"terms", advertisement.terms},
              {"in_step", advertisement.in_step}});
  if (advertisement.public_copy) row["public_copy"] = public_copy_json(*advertisement.public_copy);
  return row;
}

json path_json(const forwarding::Interfaces& interfaces, const routing::PathReport& path, bool as_received) {
  const bool filtered = path.status == routing::PathReport::Status::filtered;
  json row = attributes_json(as_received || filtered ? path.received : path.attributes);
  row["status"] = name_of(kStatuses, path.status);
  row["reason"] = path.reason;
  row["protocol"] =
      name_of(config::kWords<config::RouteProtocol>, routing::protocol_of(path.protocol, path.received));
  row["next_hop"] = next_hop_json(interfaces, path.via.next_hop);
  row["stale"] = path.stale;
  if (path.peer) row["peer"] = to_string(*path.peer);
  if (path.validity) row["rpki"] = name_of(config::kWords<config::Validity>, *path.validity);
  if (path.distance) row["distance"] = *path.distance;
  if (path.via.indirect) row["bgp_next_hop"] = to_string(*path.via.indirect);
  if (path.protocol == routing::Protocol::ibgp)
    row["rd"] = config::to_string(config::as_announced(path.via.rd));
  return row;
}

// Where a slice of the table starts. As text it is the prefix and, if some of its paths have been shown, the
// numbers of a routing::PathCursor, each after a "~".
struct Cursor {
  Prefix prefix;
  std::optional<routing::PathCursor> path;

  static std::optional<Cursor> parse(const std::string& text) {
    const std::vector<std::string> parts = absl::StrSplit(text, Question::kPathMark);
    const auto prefix = Prefix::parse(parts[0]);
    if (!prefix || (parts.size() != 1 && parts.size() != 5)) return std::nullopt;
    if (parts.size() == 1) return Cursor{prefix->network()};
    const auto first = parse_name(parts[1], parts[2]);
    const auto next = parse_name(parts[3], parts[4]);
    if (!first || !next) return std::nullopt;
    return Cursor{prefix->network(), {{*first, *next}}};
  }

  static std::optional<routing::PathName> parse_name(const std::string& peer_text,
                                                     const std::string& rd_text) {
    uint32_t peer = 0;
    uint64_t rd = 0;
    if (!absl::SimpleAtoi(peer_text, &peer) || peer > UINT16_MAX || !absl::SimpleAtoi(rd_text, &rd))
      return std::nullopt;
    return {{static_cast<routing::PeerId>(peer), config::RouteDistinguisher{rd}}};
  }

  [[nodiscard]] std::string text() const {
    std::string text = to_string(prefix);
    if (!path) return text;
    for (const routing::PathName name : {path->first, path->next})
      text += fmt::format("{0}{1}{0}{2}", Question::kPathMark, raw(name.peer), raw(name.rd));
    return text;
  }
};

std::optional<Cursor> cursor_after(const routing::RoutePart& part, bool with_paths) {
  if (with_paths && part.next_path) return Cursor{part.route.prefix, part.next_path};
  return part.next ? std::optional(Cursor{*part.next}) : std::nullopt;
}

// A row for each prefix of the slice for which `describe` has something to list under `key`.
Result<json> show_slice(const routing::Table& table, const Question& question, const char* name,
                        const char* key, bool with_paths, const auto& describe) {
  const auto match = question.address ? table.longest_match(*question.address) : std::nullopt;
  const auto is_wanted = [&](const Prefix& prefix) {
    return question.address ? prefix == match : !question.within || question.within->contains(prefix);
  };
  std::optional<Cursor> cursor = question.after.empty()
                                     ? Cursor{match.value_or(question.within.value_or(Prefix{}))}
                                     : Cursor::parse(question.after);
  if (!cursor) return question.bad_cursor();

  json answer{{name, json::array()}};
  for (size_t rows = 0, bytes = 0; cursor && rows < question.limit && bytes < kSliceBytes; ++rows) {
    const auto part =
        table.read_part(cursor->prefix, {cursor->path, question.peer, with_paths ? kSliceBytes - bytes : 0});
    if (!part || !is_wanted(part->route.prefix)) return answer;
    json list = describe(part->route);
    if (!list.empty())
      answer[name].push_back({{"prefix", to_string(part->route.prefix)}, {key, std::move(list)}});
    bytes += part->bytes;
    cursor = cursor_after(*part, with_paths);
  }
  if (cursor && is_wanted(cursor->prefix)) answer["next"] = cursor->text();
  return answer;
}

Prefix prefix_to_explain(const routing::Table& table, const Question& question) {
  if (question.within) return *question.within;
  const Prefix host{*question.address, static_cast<uint8_t>(address_bits(question.address->family))};
  return table.longest_match(*question.address).value_or(host);
}

// A default route may be originated without being in the table, so each family's comes in any case.
std::optional<Prefix> next_to_advertise(const routing::Table& table, const Prefix& prefix) {
  const auto part = table.read_part(prefix, {.bytes = 0});
  std::optional<Prefix> next;
  if (part) next = part->route.prefix == prefix ? part->next : part->route.prefix;
  const bool leaves_ipv4 = prefix.family() == Family::ipv4 && (!next || next->family() == Family::ipv6);
  return leaves_ipv4 ? Prefix{{Family::ipv6}} : next;
}

Result<border::RoutePosition> first_position(const Question& question) {
  if (question.after.empty()) return border::RoutePosition{};
  const std::pair<std::string, std::string> parts = absl::StrSplit(question.after, absl::MaxSplits('-', 1));
  const auto prefix = Prefix::parse(parts.second);
  uint64_t rd = 0;
  if (!prefix || !absl::SimpleAtoi(parts.first, &rd)) return question.bad_cursor();
  return border::RoutePosition{config::RouteDistinguisher{rd}, prefix->network()};
}

std::string cursor_at(const border::RoutePosition& position) {
  return fmt::format("{}-{}", raw(position.rd), position.prefix);
}

}  // namespace

json next_hop_json(const forwarding::Interfaces& interfaces, const NextHop& next) {
  json hop{{"kind", name_of(kKinds, next.kind)}};
  if (next.kind == NextHop::Kind::discard) return hop;
  if (next.kind != NextHop::Kind::connected) hop["address"] = to_string(next.address);
  if (next.kind == NextHop::Kind::backbone) {
    hop["label"] = raw(next.label);
  } else if (const forwarding::Interface* interface = interfaces.find(next.circuit)) {
    hop["circuit"] = interface->name();
  }
  return hop;
}

Result<json> show_routes(const routing::Table& table, const forwarding::Interfaces& interfaces,
                         const Question& question) {
  return show_slice(table, question, "routes", "paths", true, [&](const routing::RouteReport& route) {
    json paths = json::array();
    for (const routing::PathReport& path : route.paths)
      paths.push_back(path_json(interfaces, path, question.view == Question::View::received));
    return paths;
  });
}

// Adj-RIB-Out is not stored, so each prefix goes through the peer's export policy again.
Result<json> show_advertised(const routing::Table& table, const bgp::Speaker& speaker,
                             const Question& question) {
  const auto place = speaker.place_of(*question.peer, question.circuit);
  if (!place) return fail("peer: there is no peer {}, or several and no `circuit` names one", *question.peer);
  const auto within = question.address ? std::optional(prefix_to_explain(table, question)) : question.within;
  std::optional<Prefix> prefix =
      question.after.empty() ? within.value_or(Prefix{}) : Prefix::parse(question.after);
  if (!prefix || *prefix != prefix->network()) return question.bad_cursor();

  const auto is_wanted = [&] {
    return prefix && (question.address ? prefix == within : !within || within->contains(*prefix));
  };
  json answer{{"routes", json::array()}};
  for (Cost cost = 0; is_wanted() && answer["routes"].size() < question.limit && cost < kSliceCost;) {
    const bgp::Advertisement advertisement = speaker.explain(*prefix, *place).value();
    answer["in_step"] = advertisement.in_step;
    cost += kPrefixCost + advertisement.cost;
    if (advertisement.attributes) {
      json paths = json::array({attributes_json(*advertisement.attributes)});
      paths[0]["reason"] = advertisement.reason;
      if (advertisement.public_copy) paths.push_back(public_copy_json(*advertisement.public_copy));
      cost += kCommunityCost * paths[0]["communities"].size() * paths.size();
      answer["routes"].push_back({{"prefix", to_string(*prefix)}, {"paths", std::move(paths)}});
    }
    prefix = next_to_advertise(table, *prefix);
  }
  if (is_wanted()) answer["next"] = to_string(*prefix);
  return answer;
}

// An address selects every prefix that holds it, as each RD has a longest match of its own. The unusable
// routes come last, and there the cursor counts those that have been shown.
Result<json> show_routes(const border::Border& border, const forwarding::Interfaces& interfaces,
                         const Question& question) {
  const bool as_advertised = question.view == Question::View::advertised;
  const auto is_wanted = [&](const Prefix& prefix) {
    return question.address ? prefix.contains(*question.address)
                            : !question.within || question.within->contains(prefix);
  };
  const auto page_of = [&](std::span<const routing::RouteReport> routes) {
    json page{{"routes", json::array()}};
    for (const routing::RouteReport& route : routes) {
      json paths = json::array();
      for (const routing::PathReport& path : route.paths) paths.push_back(path_json(interfaces, path, false));
      page["routes"].push_back({{"prefix", to_string(route.prefix)}, {"paths", std::move(paths)}});
    }
    return page;
  };
  const auto unusable = [&](size_t skipped, size_t most) {
    return border::list_unusable_routes(border, skipped, as_advertised ? 0 : most, question.peer, is_wanted);
  };
  json answer;
  size_t shown = 0;
  if (absl::SimpleAtoi(question.after, &shown)) {
    answer = page_of(unusable(shown, std::min<size_t>(question.limit, kUnusableRoutesInASlice)));
    shown += answer["routes"].size();
  } else {
    const auto from = first_position(question);
    if (!from) return from.error();
    const auto [routes, next] =
        border::list_routes(border.rib(), *from, question.limit, question.peer, as_advertised, is_wanted);
    answer = page_of(routes);
    if (next) answer["next"] = cursor_at(*next);
    shown = 0;
  }
  if (!answer.contains("next") && !unusable(shown, 1).empty()) answer["next"] = std::to_string(shown);
  return answer;
}

Result<json> show_claims(const border::Rib& rib, const Question& question) {
  if (!question.within) return fail("prefix: is missing");
  const auto from = first_position(question);
  if (!from) return from.error();
  const auto [claims, next] = border::list_claims(rib, *from, question.limit, *question.within);
  json answer{{"claims", json::array()}};
  for (const border::Claim& claim : claims) {
    answer["claims"].push_back({{"prefix", to_string(claim.prefix)},
                                {"next_hop", to_string(claim.next_hop)},
                                {"holder", config::to_string(claim.holder)}});
  }
  if (next) answer["next"] = cursor_at(*next);
  return answer;
}

Result<json> show_fib(const routing::Table& table, const forwarding::Interfaces& interfaces,
                      const Question& question) {
  return show_slice(table, question, "fib", "next_hops", false, [&](const routing::RouteReport& route) {
    json hops = json::array();
    for (const NextHop& next : route.next_hops) hops.push_back(next_hop_json(interfaces, next));
    return hops;
  });
}

// Each row runs a policy, so a slice has one. The cursor names a peer, and is a Cursor among the paths.
Result<json> show_explanation(const routing::Table& table, const forwarding::Interfaces& interfaces,
                              const bgp::Speaker& speaker, const Question& question) {
  if (!question.within && !question.address) return fail("prefix: is missing");
  const std::optional<Cursor> cursor = Cursor::parse(question.after);
  const auto first = cursor ? Result<bgp::PeerKey>(bgp::PeerKey{}) : question.first_row();
  if (!first) return first.error();
  const size_t place = cursor ? SIZE_MAX : speaker.first_place_from(*first);
  const Prefix prefix = cursor ? cursor->prefix : prefix_to_explain(table, question);
  json answer{{"prefix", to_string(prefix)}, {"paths", json::array()}, {"peers", json::array()}};
  if (place < speaker.peer_places()) {
    if (const auto row = speaker.explain(prefix, place)) answer["peers"].push_back(advertisement_json(*row));
    answer["next"] =
        place + 1 < speaker.peer_places() ? speaker.key_at(place + 1).cursor() : Cursor{prefix}.text();
    return answer;
  }
  const auto part = table.read_part(prefix, {.from = cursor ? cursor->path : std::nullopt, .bytes = 1});
  if (!part || part->route.prefix != prefix) return answer;
  for (const routing::PathReport& path : part->route.paths) {
    json& row = answer["paths"].emplace_back(path_json(interfaces, path, false));
    row["terms"] = table.import_terms(prefix, path);
    row["received"] = attributes_json(path.received);
  }
  if (part->next_path) answer["next"] = Cursor{prefix, part->next_path}.text();
  return answer;
}

}  // namespace perch::sandbox
