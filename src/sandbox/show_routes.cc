#include "config/text.h"
#include "sandbox/show.h"

namespace perch::sandbox {
namespace {

using nlohmann::json;
using routing::NextHop;

constexpr std::array kKinds{"discard", "connected", "neighbour", "backbone"};
constexpr std::array kStatuses{"best", "multipath", "candidate", "filtered"};
constexpr std::array kProtocols{"connected", "static", "ebgp", "ibgp"};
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

json advertisement_json(const bgp::Advertisement& advertisement) {
  json row = advertisement.attributes ? attributes_json(*advertisement.attributes) : json::object();
  row.update({{"peer", to_string(advertisement.peer)},
              {"role", advertisement.reflector ? "reflector" : "customer"},
              {"advertised", advertisement.attributes.has_value()},
              {"reason", advertisement.reason},
              {"terms", advertisement.terms},
              {"in_step", advertisement.in_step}});
  return row;
}

json path_json(const forwarding::Interfaces& interfaces, const routing::PathReport& path, bool as_received) {
  const bool filtered = path.status == routing::PathReport::Status::filtered;
  json row = attributes_json(as_received || filtered ? path.received : path.attributes);
  row["status"] = name_of(kStatuses, path.status);
  row["reason"] = path.reason;
  row["protocol"] = name_of(kProtocols, path.protocol);
  row["next_hop"] = next_hop_json(interfaces, path.via.next_hop);
  row["stale"] = path.stale;
  if (path.peer) row["peer"] = to_string(*path.peer);
  if (path.protocol == routing::Protocol::ibgp) row["rd"] = config::to_string(path.via.rd);
  return row;
}

Result<routing::RoutePage> read_page(const routing::Table& table, const Question& question) {
  if (question.address) {
    const auto match = table.longest_match(*question.address);
    return match ? routing::RoutePage{table.read(*match, 1).routes} : routing::RoutePage{};
  }
  const auto from =
      question.after.empty() ? question.within.value_or(Prefix{}) : Prefix::parse(question.after);
  if (!from) return fail("after: '{}' is not the `next` of a page", question.after);
  routing::RoutePage page = table.read(from->network(), question.limit);
  if (question.within) {
    std::erase_if(page.routes, [&](const auto& route) { return !question.within->contains(route.prefix); });
    if (page.next && !question.within->contains(*page.next)) page.next.reset();
  }
  return page;
}

// A row for each prefix of the page for which `describe` has something to list under `key`.
Result<json> show_page(const routing::Table& table, const Question& question, const char* name,
                       const char* key, const auto& describe) {
  const auto page = read_page(table, question);
  if (!page) return page.error();
  json rows = json::array();
  for (const routing::RouteReport& route : page->routes) {
    json list = json::array();
    describe(route, list);
    if (!list.empty()) rows.push_back({{"prefix", to_string(route.prefix)}, {key, std::move(list)}});
  }
  json answer{{name, std::move(rows)}};
  if (page->next) answer["next"] = to_string(*page->next);
  return answer;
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
  return show_page(table, question, "routes", "paths", [&](const routing::RouteReport& route, json& paths) {
    for (const routing::PathReport& path : route.paths) {
      if (!question.peer || path.peer == question.peer)
        paths.push_back(path_json(interfaces, path, question.as_received));
    }
  });
}

Result<json> show_fib(const routing::Table& table, const forwarding::Interfaces& interfaces,
                      const Question& question) {
  return show_page(table, question, "fib", "next_hops", [&](const routing::RouteReport& route, json& hops) {
    for (const NextHop& next : route.next_hops) hops.push_back(next_hop_json(interfaces, next));
  });
}

Result<json> show_explanation(const routing::Table& table, const forwarding::Interfaces& interfaces,
                              const bgp::Speaker& speaker, const Question& question) {
  if (!question.within && !question.address) return fail("prefix: is missing");
  const IpAddress address = question.within ? question.within->address : *question.address;
  const Prefix host{address, static_cast<uint8_t>(address_bits(address.family))};
  const Prefix prefix = question.within ? *question.within : table.longest_match(address).value_or(host);
  json answer{{"prefix", to_string(prefix)}, {"paths", json::array()}, {"peers", json::array()}};
  for (const routing::RouteReport& route : table.read(prefix, 1).routes) {
    if (route.prefix != prefix) continue;
    for (const routing::PathReport& path : route.paths) {
      json& row = answer["paths"].emplace_back(path_json(interfaces, path, false));
      row["terms"] = table.import_terms(prefix, path);
      row["received"] = attributes_json(path.received);
    }
  }
  for (const bgp::Advertisement& each : speaker.explain(prefix))
    answer["peers"].push_back(advertisement_json(each));
  return answer;
}

}  // namespace perch::sandbox
